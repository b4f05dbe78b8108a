about: A patrol boat's radar crosses the strait at 25 knots. Its place and heading are out, and drift.
patrols: {count: 1, speed_mps: 12.9, beat_m: 8000, range_m: 11000, place_sigma_m: 15, heading_sigma_deg: 0.5, drift_s: 30}
