about: 3,000 vessels in 30 km², ten times as crowded as the strait.
extends: strait
duration_s: 60
sea: {length_m: 20000, width_m: 8000}
strait: {length_m: 10000, width_m: 3000}
radars: {count: 5}
cameras: {count: 2}
