about: Three trackers are frozen. One is so from the start, one becomes so, and one recovers.
extends: bay
faults:
  - {kind: frozen, count: 1}
  - {kind: frozen, count: 1, from_s: 50}
  - {kind: frozen, count: 1, until_s: 70}
