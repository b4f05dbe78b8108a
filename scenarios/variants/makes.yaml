about: Five makes of tracker, on radars that turn in 2.5 to 3 s. They coast, scan and state their errors differently.
habits:
  - {rotation_ms: [2500, 3000], says_seen: true, hasty: true, process_noise: 1.5, relabels_per_hour: 1}
  - {rotation_ms: [2500, 3000], scan_each_look: true, on_message: true, says_seen: true, coast_looks: 4, labels: reused}
  - {rotation_ms: [2500, 3000], alpha_beta: true, process_noise: 2, existence: 1, coast_looks: 2, part_tracks: 100}
  - {rotation_ms: [2500, 3000], scan_ms: 2000, says_seen: true, nominal_cov: true, hasty: true, existence: 0.9, labels: uuid}
  - {rotation_ms: [2500, 3000], scan_each_look: true, says_seen: true, cov_factor: 0.85, process_noise: 2.5, swaps_per_hour: 1}
radars: {misalignment: 0.2}
cameras: {misalignment: 0.15}
