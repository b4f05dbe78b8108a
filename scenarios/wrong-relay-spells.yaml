about: Three loops multiply their neighbours' tracks. One does so from the start, one begins to, and one stops.
extends: bay
faults:
  - {kind: multiplying_relay, count: 1, size: [1, 1.2]}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], from_s: 50}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], until_s: 70}
