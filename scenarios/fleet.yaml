about: A fishing fleet of 400 boats, most of them dark, leaves one harbour. Every site is honest.
duration_s: 180
sea: {length_m: 24000, width_m: 14000, harbours: 1}
strait: {length_m: 8000, width_m: 12000, vessels: 20}
fleet: {vessels: 30}
gatherings:
  - {kind: fleet, vessels: 400, apart_m: [55, 110], dark_share: 0.7}
radars: {count: 3}
receivers: {count: 1}
