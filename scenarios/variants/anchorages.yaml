about: One anchorage of ships, and one of yachts.
gatherings:
  - {kind: anchorage, vessels: 40, apart_m: [400, 700], dark_share: 0.2}
  - {kind: anchorage, vessels: 100, apart_m: [50, 120], dark_share: 0.7}
