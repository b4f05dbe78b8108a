about: All the positions of one receiver are 100 m out.
extends: bay
faults:
  - {kind: position_offset, count: 1, size: [100, 100]}
