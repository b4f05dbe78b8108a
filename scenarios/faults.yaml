about: A few honest sites in four regions, with busy seams. It is light enough to run many clusters on one machine.
duration_s: 120
sites_per_region: 4
sea: {length_m: 30000, width_m: 9000, harbours: 1}
strait: {length_m: 10000, width_m: 5000, vessels: 40}
fleet: {vessels: 60}
radars: {count: 7, patches: 1}
cameras: {count: 2}
receivers: {count: 2}
feeds: {sensors: 1, copies: 1}
relays: {loops: 1}
links: {too_late_share: 0.02, redelivery_share: 0.05}
