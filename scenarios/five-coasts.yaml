about: 640 sites, 60,000 vessels of which 6,000 are in one strait, 600,000 reports a second.
duration_s: 60
sea: {lat: -45, lon: -125, length_m: 2400000, width_m: 18000, harbours: 130}
strait: {length_m: 30000, width_m: 10000, vessels: 6000}
fleet: {vessels: 54000}
radars: {count: 331}
cameras: {count: 139}
receivers: {count: 117}
feeds: {sensors: 53, copies: 1}
relays: {loops: 64}
