about: Three loops, 30% of the sites, multiply their neighbours' tracks. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: multiplying_relay, count: 1, size: [1, 1.2]}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], from_s: 50}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], until_s: 70}
