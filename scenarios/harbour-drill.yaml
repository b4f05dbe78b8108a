about: The harbour, with emergencies of every kind that all have time to raise their alerts in five minutes.
extends: harbour+incidents
duration_s: 300
incidents:
  - {kind: beacon, count: 6, at_s: [30, 280]}
  - {kind: grounding, count: 2, at_s: [60, 200]}
  - {kind: switch_off, count: 20, at_s: [60, 120]}
  - {kind: sinking, count: 8, at_s: [90, 120]}
  - {kind: dragging, count: 3, at_s: [60, 90]}
  - {kind: rendezvous, count: 3, at_s: [60, 90]}
  - {kind: collision, count: 2, at_s: [120, 280]}
deceits:
  - {spoofers: 5, offset_m: [200, 1000], from_s: 100}
  - {spoofers: 5, offset_m: [1000, 5000], from_s: 150}
