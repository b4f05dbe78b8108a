about: Few enough sites and vessels that a simulated run costs seconds, in three or four regions so that its sector can divide.
duration_s: 120
sites_per_region: 2
sea: {length_m: 16000, width_m: 6000, harbours: 1}
strait: {length_m: 6000, width_m: 3000, vessels: 8}
fleet: {vessels: 4}
radars: {count: 3, patches: 0, false_alarms: 0}
cameras: {count: 0}
receivers: {count: 1}
feeds: {sensors: 0, copies: 0}
relays: {loops: 0}
links: {too_late_share: 0.02, redelivery_share: 0.05}
incidents:
  - {kind: beacon, count: 1, at_s: [10, 60]}
