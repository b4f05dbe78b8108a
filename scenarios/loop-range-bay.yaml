about: A radar whose ranges are off is in an honest relay loop, and is one site of thirty.
extends: bay
faults:
  - {kind: range_offset, count: 1, size: [40, 250], in_loop: true}
