about: Four sectors of 40 km, each far from all but the next, with a border across the strait. It is laid over one-sector.yaml.
sea: {length_m: 160000}
borders:
  - {lat: 50.25, lon: -13.06, runs: north-south}
  - {lat: 50.25, lon: -12.5, runs: north-south}
  - {lat: 50.25, lon: -11.94, runs: north-south}
fleet: {vessels: 8}
radars: {count: 6, range_m: [18000, 20000]}
receivers: {count: 4, range_m: [24000, 26000]}
