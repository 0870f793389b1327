# An expected failure that passed on a fast machine

`test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode` is a strict expected failure: its grammar should take a decode under 1 s of CPU. CI failed because it passed.
Measured afterwards, that grammar took 0.995 s. Its twelve repeats had one class of characters, and cost little more than three did (0.79 s).

With a class for each of eight repeats, the trial takes 0.07 s of its 1 s, and a decode 7.2 s. So the bug shows on a machine seven times faster, or fourteen times slower. The bound is unchanged.
The other expected failures in Python read no clock.
