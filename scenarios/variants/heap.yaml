about: For three seconds a radar heaps 30,000 labels on one vessel.
faults:
  - {kind: heap, count: 1, victims: 1, size: [30000, 30000], from_s: 30, until_s: 33}
