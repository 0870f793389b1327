# Costly grammars slow a decode

**Found by** a check of grammars before 0e5492c2 (8248b103).

**How it showed.** A decode's tokens stopped for 0.2 s, and each step took 20 ms more, beside one tenant's costly grammars.
It is open, and `test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode` is expected to fail.

**The cause.** vLLM converts, compiles and applies grammars inside the process that makes every tenant's tokens. A trial compiles with a sample of the vocabulary, so it stops only a blow-up.

**Tried: a stricter trial.** These are seconds of CPU to compile an object of strings, on one thread, with SmolLM2's 49,152 tokens. Each ran once, on a busy machine.

| Its strings | In the trial | At a decode |
|---|---|---|
| Twelve plain ones | 0.001 | 0.01 |
| One of `^[a-z ]{1,100}$` | 0.006 | 0.64 |
| A name with such a pattern, an `email`, and a `maxLength` of 80 | 0.032 | 3.07 |
| The test's twelve patterns | 0.065 | 8.13 |

The trial predicts the cost well. But an ordinary form costs over a third as much as the test's grammar, so any limit that protects a decode refuses schemas that work today.

**Not built: a ration for each tenant.** One compile at a time for each would bound the CPU. The conversion's pause and each step's masks would stay, since they are inside vLLM's step. To charge for those, the connector would have to pause that tenant's streams by their masks' measured time.
