about: The strait, where four of fourteen sites multiply in a loop, two radars are misaligned and one site comes to understate.
extends: strait
duration_s: 80
faults:
  - {kind: bearing_offset, count: 2, size: [0.2, 1.5]}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2]}
  - {kind: understated, count: 1, size: [2, 100], from_s: 30}
