about: A radar invents four vessels.
faults:
  - {kind: ghost, count: 1, victims: 4, size: [3, 8], from_s: 10}
