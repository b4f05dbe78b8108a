about: Over a minute, ten more sites come to repeat each of six sensors. Nothing new is learned.
duration_s: 90
sea: {length_m: 24000, width_m: 9000, harbours: 1}
strait: {length_m: 14000, width_m: 6000, vessels: 80}
fleet: {vessels: 40, dark_share: 0.5}
radars: {count: 4, patches: 1}
cameras: {count: 1}
receivers: {count: 1}
feeds: {sensors: 6, copies: 10, join_over_s: 60}
relays: {loops: 1}
