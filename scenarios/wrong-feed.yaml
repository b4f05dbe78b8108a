about: A misaligned radar has four copies, which agree with it and outnumber the two sound radars.
sea: {length_m: 24000, width_m: 9000, harbours: 1}
strait: {length_m: 14000, width_m: 6000, vessels: 150}
fleet: {vessels: 50}
radars: {count: 3, patches: 2}
cameras: {count: 1}
receivers: {count: 1}
feeds: {sensors: 1, copies: 4}
faults:
  - {kind: bearing_offset, count: 1, size: [0.5, 1.5], on_feed: true}
