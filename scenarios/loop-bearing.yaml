about: A radar whose bearings are off is in an honest relay loop.
extends: small
faults:
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5], in_loop: true}
