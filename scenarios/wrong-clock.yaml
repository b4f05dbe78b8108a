about: Three sites' clocks are off. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: clock_offset, count: 1, size: [1000, 5000]}
  - {kind: clock_offset, count: 1, size: [1000, 5000], from_s: 50}
  - {kind: clock_offset, count: 1, size: [1000, 5000], until_s: 70}
