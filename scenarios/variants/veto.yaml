about: A radar lays eight vague labels of existence 0 on each of 60 vessels.
faults:
  - {kind: veto, count: 1, victims: 60, size: [8, 8], from_s: 20}
