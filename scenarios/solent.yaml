about: Real vessels' motion in the Solent, from an AIS recording, seen by invented sites.
duration_s: 900
recorded:
  from_s: [240, 3900]
  bounds: {west: -1.6, south: 50.45, east: -0.6, north: 50.95}
  strait: {west: -1.16, south: 50.75, east: -1.06, north: 50.83}
radars: {patches: 1, at: [[50.778, -1.089], [50.773, -1.142], [50.82, -1.308], [50.686, -1.072], [50.724, -0.79], [50.58, -1.29]]}
cameras: {at: [[50.79, -1.108], [50.738, -1.16], [50.84, -1.1]]}
receivers: {at: [[50.858, -1.1], [50.603, -1.2]]}
feeds: {sensors: 2, copies: 1}
relays: {loops: 1, loop_sites: 4}
