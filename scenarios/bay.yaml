about: 30 honest sites and 600 vessels. The wrong-* scenarios add their faults to it.
duration_s: 150
sites_per_region: 30
sea: {length_m: 80000, width_m: 14000, harbours: 3}
strait: {length_m: 14000, width_m: 6000, vessels: 200}
fleet: {vessels: 400}
radars: {count: 17, patches: 2}
cameras: {count: 5}
receivers: {count: 5}
feeds: {sensors: 3, copies: 1}
relays: {loops: 3}
