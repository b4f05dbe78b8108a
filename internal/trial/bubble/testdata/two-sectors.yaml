about: One border across the strait. It is laid over one-sector.yaml.
borders:
  - {lat: 50.25, lon: -12.5, runs: north-south}
radars: {count: 3}
receivers: {count: 2}
