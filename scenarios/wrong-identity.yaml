about: Vessels broadcast false positions, or each other's MMSIs.
extends: bay
deceits:
  - {spoofers: 4, offset_m: [150, 2000], shared_mmsis: 3}
  - {spoofers: 4, offset_m: [150, 2000], shared_mmsis: 3, from_s: 50}
  - {spoofers: 4, offset_m: [150, 2000], shared_mmsis: 3, until_s: 70}
