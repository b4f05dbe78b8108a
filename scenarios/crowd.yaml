about: 30,000 vessels in one strait of 1,200 km².
duration_s: 60
sea: {length_m: 90000, width_m: 20000, harbours: 4}
strait: {length_m: 80000, width_m: 15000, vessels: 30000}
fleet: {vessels: 400, harbour_share: 0.6}
radars: {count: 10}
cameras: {count: 6}
receivers: {count: 3}
feeds: {sensors: 2, copies: 1}
relays: {loops: 1, loop_sites: 4}
