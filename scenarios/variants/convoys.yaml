about: Two convoys, one of them dark.
gatherings:
  - {kind: convoy, vessels: 12, apart_m: [450, 900], dark_share: 1}
  - {kind: convoy, vessels: 8, apart_m: [450, 900], dark_share: 0.2}
