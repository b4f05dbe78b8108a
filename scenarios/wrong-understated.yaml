about: Three sites understate their covariances. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: understated, count: 1, size: [2, 100]}
  - {kind: understated, count: 1, size: [2, 100], from_s: 50}
  - {kind: understated, count: 1, size: [2, 100], until_s: 70}
