about: The Solent's real vessels, heard only by satellite, every 5 to 60 minutes and up to 30 minutes late.
duration_s: 4800
recorded:
  from_s: [20, 200]
  bounds: {west: -1.6, south: 50.45, east: -0.6, north: 50.95}
  strait: {west: -1.16, south: 50.75, east: -1.06, north: 50.83}
fleet: {dark_share: 0}
satellites: {providers: 1, every_s: [300, 3600], delay_s: [0, 1800]}
