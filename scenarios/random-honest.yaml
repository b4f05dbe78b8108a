about: The coast that the seed draws for random, without its faults.
extends: random
honest: true
