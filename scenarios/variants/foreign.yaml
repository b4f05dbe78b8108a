about: Other makers' trackers, with other habits.
habits:
  - {alpha_beta: true, rotation_ms: [2500, 3000], scan_each_look: true, on_message: true, labels: reused, relabels_per_hour: 4}
  - {process_noise: 15, labels: uuid, part_tracks: 64, existence: 0.97, swaps_per_hour: 3}
  - {process_noise: 0.3, rotation_ms: [2500, 3000], on_message: true, labels: uuid, relabels_per_hour: 10}
  - {alpha_beta: true, process_noise: 3, part_tracks: 200, existence: 1, labels: reused, swaps_per_hour: 1}
