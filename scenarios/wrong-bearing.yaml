about: Three radars' bearings are off. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5]}
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5], from_s: 50}
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5], until_s: 70}
