about: Three radars are hostile. One pulls, one drags and one invents vessels, while an area is spoofed.
extends: spoofed
faults:
  - {kind: pull, count: 1, victims: 6, size: [50, 50], from_s: 20}
  - {kind: drag, count: 1, victims: 6, size: [2, 5], from_s: 20}
  - {kind: ghost, count: 1, victims: 4, size: [3, 8], from_s: 10}
