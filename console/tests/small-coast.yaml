about: A few vessels in three regions, light enough to run beside a browser on two cores.
duration_s: 600
sites_per_region: 4
sea: { lat: 56.4, lon: -14.2, length_m: 48000, width_m: 12000, harbours: 1 }
fleet: { vessels: 60, dark_share: 0.25, harbour_share: 0.1 }
radars: { count: 6 }
receivers: { count: 3 }
