about: Labels swap between close vessels, change, and are soon reused. Some radars pass on MMSIs.
muddle:
  relabels_per_hour: [1, 15]
  close_swaps_per_hour: [5, 40]
  pooled_share: 0.6
  receiver_share: 0.5
  mmsi_share: 0.35
