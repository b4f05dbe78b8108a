about: One radar has its ranges off, and understates its covariances too.
extends: small
faults:
  - {kind: range_offset, count: 1, size: [40, 250]}
  - {kind: understated, count: 1, size: [2, 100], on_wrong: true}
