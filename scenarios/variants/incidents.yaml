about: Ten minutes with staged emergencies of every kind, spoofers and zones, to try the alerts.
duration_s: 600
zones: {count: 4, side_m: 1500, across: 0.5}
incidents:
  - {kind: beacon, count: 6, at_s: [30, 500]}
  - {kind: grounding, count: 2, at_s: [60, 500]}
  - {kind: switch_off, count: 20, at_s: [60, 400]}
  - {kind: sinking, count: 8, at_s: [90, 450]}
  - {kind: dragging, count: 3, at_s: [60, 90]}
  - {kind: rendezvous, count: 3, at_s: [120, 300]}
  - {kind: collision, count: 2, at_s: [120, 500]}
deceits:
  - {spoofers: 5, offset_m: [200, 1000], from_s: 100}
  - {spoofers: 5, offset_m: [1000, 5000], from_s: 200}
