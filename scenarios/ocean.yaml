about: 3,000 sites of very uneven size, 300,000 vessels of which 200,000 come from one slow feed, 50,000 reports a second.
duration_s: 90
sea: {lat: -30, lon: -125, length_m: 8000000, width_m: 80000, harbours: 200}
strait: {length_m: 30000, width_m: 10000, vessels: 3000}
fleet: {vessels: 297000, harbour_share: 0.337, dark_share: 0.03}
radars: {count: 400, range_m: [3000, 20000], false_alarms: 10, patches: 1}
cameras: {count: 900, range_m: [1500, 5000]}
receivers: {count: 1699, range_m: [3000, 24000]}
aggregator: {every_s: 30, vessels: 200000}
habits:
  - {on_message: true, says_seen: true, scan_each_look: true, rotation_ms: [3000, 8000], relabels_per_hour: 1}
