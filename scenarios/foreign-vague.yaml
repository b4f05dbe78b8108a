about: The bay, with radars up to five times vaguer, which cannot tell moored neighbours apart.
extends: bay
duration_s: 100
radars: {count: 17, patches: 2, range_sigma_m: [10, 80], bearing_sigma_deg: [0.1, 0.8]}
feeds: {sensors: 6, copies: 2}
