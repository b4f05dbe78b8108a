about: 1,000 sites, 120,000 vessels of which 10,000 are in one strait, 1.2 million reports a second.
duration_s: 60
sea: {lat: -45, lon: -125, length_m: 3750000, width_m: 18000, harbours: 250}
strait: {length_m: 30000, width_m: 10000, vessels: 10000}
fleet: {vessels: 110000}
radars: {count: 517}
cameras: {count: 217}
receivers: {count: 183}
feeds: {sensors: 83, copies: 1}
relays: {loops: 100}
