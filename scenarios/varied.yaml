about: The random coast of the same seed, most often with a fleet, a convoy, an anchorage, rings of relays, broadcasts without sizes or a displaced receiver.
extends: random
varied: true
