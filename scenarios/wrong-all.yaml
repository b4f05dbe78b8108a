about: Every fault at once, on half of the sites, some from the start and some starting or ending mid-run.
extends: wrong-identity
faults:
  - {kind: multiplying_relay, count: 2, size: [1, 1.2]}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], from_s: 50}
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5]}
  - {kind: bearing_offset, count: 1, size: [0.2, 1.5], from_s: 40}
  - {kind: range_offset, count: 1, size: [40, 250], until_s: 90}
  - {kind: clock_offset, count: 1, size: [1000, 5000]}
  - {kind: understated, count: 1, size: [2, 100], from_s: 60}
  - {kind: frozen, count: 1, from_s: 30, until_s: 100}
