about: Two trackers in three keep an acceleration, which they do not send. Their errors last, as a loop's do.
habits:
  - {six_states: true, relabels_per_hour: 1, swaps_per_hour: 0.5}
  - {relabels_per_hour: 2, swaps_per_hour: 0.5, labels: reused, process_noise: 1.3, scan_each_look: true}
  - {six_states: true, rotation_ms: [2000, 2000], relabels_per_hour: 0.5, swaps_per_hour: 1}
