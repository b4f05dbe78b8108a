about: Three loops overcount their neighbours a little, which does less harm and is harder to see.
extends: bay
faults:
  - {kind: multiplying_relay, count: 3, size: [0.6, 0.8]}
