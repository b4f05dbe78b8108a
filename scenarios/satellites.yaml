about: 200,000 vessels that only a satellite hears, each every 6 minutes, beside a small shore.
duration_s: 480
sea: {lat: -30, lon: -125, length_m: 4000000, width_m: 400000, harbours: 100}
fleet: {vessels: 200000, dark_share: 0}
radars: {count: 4}
receivers: {count: 4}
satellites: {providers: 1, every_s: [60, 660], delay_s: [0, 30]}
