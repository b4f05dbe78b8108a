about: A fishing fleet of 8,000 boats, most of them dark, leaves one harbour.
extends: fleet
duration_s: 120
gatherings:
  - {kind: fleet, vessels: 8000, apart_m: [55, 110], dark_share: 0.7}
