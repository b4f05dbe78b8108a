about: Three borders across the strait. It is laid over one-sector.yaml.
borders:
  - {lat: 50.25, lon: -12.54, runs: north-south}
  - {lat: 50.25, lon: -12.5, runs: north-south}
  - {lat: 50.25, lon: -12.46, runs: north-south}
radars: {count: 4}
receivers: {count: 2}
