about: A far northern coast across the 180th meridian, in small regions whose seams the vessels keep crossing.
duration_s: 300
sites_per_region: 2
sea: {lat: 78, lon: 180, length_m: 50000, width_m: 12000, harbours: 2}
strait: {length_m: 12000, width_m: 6000, vessels: 150}
fleet: {vessels: 250, harbour_share: 0.15, fast_share: 0.15}
radars: {count: 7}
cameras: {count: 2}
receivers: {count: 2}
feeds: {sensors: 1, copies: 1}
relays: {loops: 1}
