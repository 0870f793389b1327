# Goodput after the fixes to roles

On the simulator's clock, `baton sim --drain 20 --mix peak --rate 250 --seed 6101` was 99.09% good before, and 98.74% after.
