about: One radar, which 110 more sites come to repeat over a minute. Nothing new is learned. docs/echo.svg shows it.
duration_s: 61
sites_per_region: 200
sea: {length_m: 20000, width_m: 6000, harbours: 0}
fleet: {vessels: 100, harbour_share: 0, dark_share: 1}
radars: {count: 1, patches: 0, shadows: 0}
feeds: {sensors: 1, copies: 110, join_over_s: 55}
links: {slow_share: 0}
