about: A fishing fleet of 250 boats, only 55 to 80 m apart. With +makes, slower radars make it harder still.
extends: fleet
duration_s: 100
gatherings:
  - {kind: fleet, vessels: 250, apart_m: [55, 80], dark_share: 0.7}
