about: Three loops, 30% of the sites, multiply their neighbours' tracks from the start.
extends: bay
faults:
  - {kind: multiplying_relay, count: 3, size: [1, 1.2]}
