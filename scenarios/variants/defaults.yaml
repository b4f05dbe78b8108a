about: What every scenario starts from.
duration_s: 120
sea: {lat: 50.2, lon: -12.5, length_m: 60000, width_m: 16000, harbours: 2}
strait: {length_m: 16000, width_m: 6000}
fleet: {harbour_share: 0.25, dark_share: 0.3, fast_share: 0.04, weaving_share: 0.02}
radars:
  range_m: [19000, 26500]
  detection: [0.75, 0.96]
  range_sigma_m: [6, 15]
  bearing_sigma_deg: [0.08, 0.2]
  size_sigma: 0.5
  view_deg: 360
  shadows: 2
  false_alarms: 30
  patches: 4
  shadow_deg: [1, 4]
  beam_deg: [0.2, 0.45]
  resolution_m: [10, 30]
  split_share: 0.35
  multipath_share: 0.04
cameras:
  range_m: [7000, 10000]
  detection: [0.7, 0.95]
  range_sigma_m: [5, 10]
  range_sigma_share: 0.025
  bearing_sigma_deg: [0.03, 0.08]
  size_sigma: 0.15
  view_deg: 140
  shadows: 1
  false_alarms: 4
  patches: 1
  shadow_deg: [1, 4]
  beam_deg: [0.02, 0.05]
  resolution_m: [60, 150]
receivers:
  range_m: [27000, 36000]
  detection: [0.75, 0.97]
habits:
  - {relabels_per_hour: 1, swaps_per_hour: 0.5}
  - {relabels_per_hour: 2, swaps_per_hour: 0.5, labels: reused, process_noise: 1.3, scan_each_look: true}
  - {relabels_per_hour: 0.5, swaps_per_hour: 1, process_noise: 0.9, scan_each_look: true}
relays: {loop_sites: 3, both_share: 0.1}
links: {slow_share: 0.35, too_late_share: 0.003, redelivery_share: 0.02, outages_per_hour: 2}
