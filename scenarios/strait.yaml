about: 3,000 vessels in 300 km², each reported about ten times a second.
sea: {length_m: 40000, width_m: 14000, harbours: 2}
strait: {length_m: 30000, width_m: 10000, vessels: 3000}
fleet: {vessels: 200, harbour_share: 0.6}
radars: {count: 6}
cameras: {count: 4}
receivers: {count: 2}
feeds: {sensors: 2, copies: 1}
relays: {loops: 1, loop_sites: 4}
