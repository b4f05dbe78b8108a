about: Three radars' ranges are off. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: range_offset, count: 1, size: [40, 250]}
  - {kind: range_offset, count: 1, size: [40, 250], from_s: 50}
  - {kind: range_offset, count: 1, size: [40, 250], until_s: 70}
