about: A crowded strait that many seams cut across.
duration_s: 210
sites_per_region: 2
sea: {length_m: 40000, width_m: 14000, harbours: 2}
strait: {length_m: 30000, width_m: 10000, vessels: 1200}
fleet: {vessels: 200, harbour_share: 0.6}
radars: {count: 6}
cameras: {count: 4}
receivers: {count: 2}
feeds: {sensors: 2, copies: 1}
relays: {loops: 1, loop_sites: 4}
