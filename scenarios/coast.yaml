about: The full coast. 240 sites, 12,000 vessels of which 3,000 are in one strait, 120,000 reports a second.
sea: {lat: 48.5, lon: -25, length_m: 900000, width_m: 18000, harbours: 30}
strait: {length_m: 30000, width_m: 10000, vessels: 3000}
fleet: {vessels: 9000}
radars: {count: 124}
cameras: {count: 52}
receivers: {count: 44}
feeds: {sensors: 20, copies: 1}
relays: {loops: 24}
