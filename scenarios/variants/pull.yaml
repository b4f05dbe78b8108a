about: A radar claims 5 m, and pulls six vessels 50 m aside.
faults:
  - {kind: pull, count: 1, victims: 6, size: [50, 50], from_s: 20}
