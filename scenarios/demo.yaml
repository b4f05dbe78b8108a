about: A small coast for a laptop. Sites echo each other, and in time a radar slips, a site boasts and a vessel lies.
duration_s: 600
sites_per_region: 8
sea: {lat: 56.4, lon: -14.2, length_m: 64000, width_m: 15000, harbours: 4}
strait: {length_m: 14000, width_m: 5000, vessels: 40}
fleet: {vessels: 360, dark_share: 0.2, harbour_share: 0.3, weaving_share: 0, lookout: true}
radars: {count: 9, patches: 2}
cameras: {count: 4}
receivers: {count: 3}
feeds: {sensors: 2, copies: 1}
habits: # the usual ones, but every site says when it last measured a vessel
  - {says_seen: true, relabels_per_hour: 1, swaps_per_hour: 0.5}
  - {says_seen: true, relabels_per_hour: 2, swaps_per_hour: 0.5, labels: reused, process_noise: 1.3, scan_each_look: true}
  - {says_seen: true, relabels_per_hour: 0.5, swaps_per_hour: 1, process_noise: 0.9, scan_each_look: true}
relays: {loops: 2}
faults:
  - {kind: bearing_offset, count: 1, size: [0.8, 1.2], from_s: 60}
  - {kind: understated, count: 1, size: [30, 60], from_s: 120, until_s: 420}
deceits:
  - {spoofers: 2, offset_m: [300, 700], from_s: 45}
  - {shared_mmsis: 1, from_s: 90}
zones: {count: 1, side_m: 1000, across: 0.35}
incidents:
  - {kind: beacon, count: 1, at_s: [20, 20]}
  - {kind: switch_off, count: 2, at_s: [20, 25]}
  - {kind: sinking, count: 2, at_s: [15, 20]}
  - {kind: collision, count: 1, at_s: [100, 100]}
  - {kind: rendezvous, count: 1, at_s: [90, 90]} # an incident's place follows from its order: this one must lie apart from the next
  - {kind: dragging, count: 1, at_s: [35, 35]}
