about: A radar drags six tracks away from their vessels, by up to 800 m.
faults:
  - {kind: drag, count: 1, victims: 6, size: [2, 5], from_s: 20}
