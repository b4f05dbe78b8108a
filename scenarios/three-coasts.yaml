about: Three coasts, on the way from one to ten. 480 sites, 36,000 vessels of which 5,000 are in one strait, 360,000 reports a second.
duration_s: 60
sea: {lat: -45, lon: -125, length_m: 1800000, width_m: 18000, harbours: 80}
strait: {length_m: 30000, width_m: 10000, vessels: 5000}
fleet: {vessels: 31000}
radars: {count: 248}
cameras: {count: 104}
receivers: {count: 88}
feeds: {sensors: 40, copies: 1}
relays: {loops: 48}
