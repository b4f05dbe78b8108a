about: A port and its approach, with 450 real hulls, many of them berthed, at anchor or under tow, and untrustworthy labels.
extends: real
duration_s: 300
sea: {lat: 53.1, lon: -18.4, length_m: 14000, width_m: 5000, harbours: 2}
strait: {length_m: 6000, width_m: 3000, vessels: 60}
fleet: {vessels: 260, harbour_share: 0.8}
traffic: {alongside_share: 0.7, shadowed_share: 0.3, anchored_share: 0.25, buoy_share: 0.08}
radars: {count: 5, range_m: [9000, 14000], view_deg: 360, range_sigma_m: [4, 10], multipath_share: 0.15}
cameras: {count: 3, view_deg: 140}
receivers: {count: 2}
feeds: {sensors: 1, copies: 1}
relays: {loops: 1}
