about: 200,000 ships at anchor, which one feed reports every three minutes, beside a small strait.
duration_s: 240
sea: {lat: -30, lon: -125, length_m: 4000000, width_m: 160000, harbours: 0}
strait: {length_m: 5000, width_m: 3000, vessels: 140}
fleet: {vessels: 60, anchored: 200000}
hulls: {real: true}
radars: {count: 0, at: [[-30.02, -125.01], [-29.98, -124.99], [-30.02, -124.98], [-29.98, -125.02], [-30.02, -125.03]]}
cameras: {count: 0, at: [[-30.02, -125], [-29.98, -125]]}
receivers: {count: 0, at: [[-30.02, -125.02], [-29.98, -124.98]]}
feeds: {sensors: 1, copies: 1}
relays: {loops: 0}
aggregator: {every_s: 180, vessels: 200000}
