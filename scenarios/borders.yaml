about: Three sectors whose borders cut across a busy strait. It is light enough for nine nodes on one machine.
duration_s: 300
sites_per_region: 3
borders:
  - {lat: 50.25, lon: -12.58, runs: north-south}
  - {lat: 50.25, lon: -12.42, runs: north-south}
sea: {length_m: 40000, width_m: 12000, harbours: 2}
strait: {length_m: 20000, width_m: 8000, vessels: 600}
fleet: {vessels: 100}
radars: {count: 9}
cameras: {count: 3}
receivers: {count: 3}
feeds: {sensors: 1, copies: 1}
relays: {loops: 1}
links: {too_late_share: 0.02, redelivery_share: 0.05}
