about: The spoof of slow-area-spoof, where three sites relay the broadcasts in a loop.
extends: small+makes
duration_s: 600
strait: {vessels: 60}
fleet: {vessels: 30}
deceits:
  - {area_m: 4000, offset_m: [300, 300], drift_mps: [0.5, 0.5], from_s: 20}
