about: A site understates its covariances, and a loop multiplies, each for 15 s in every 40.
extends: small
duration_s: 240
faults:
  - {kind: understated, count: 1, size: [2, 100], from_s: 10, until_s: 25, every_s: 40}
  - {kind: multiplying_relay, count: 1, size: [1, 1.2], from_s: 20, until_s: 35, every_s: 40}
