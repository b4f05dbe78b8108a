about: Satellite spoofing moves every broadcast within 1.5 km of one place by 200 to 600 m.
deceits:
  - {area_m: 1500, offset_m: [200, 600], drift_mps: [3, 20], from_s: 20}
