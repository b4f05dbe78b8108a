about: Ships sail in and out of the shore's cover, and two providers sell the same satellite fixes of them.
duration_s: 600
sea: {length_m: 80000, width_m: 30000, harbours: 2}
fleet: {vessels: 300}
radars: {count: 4, range_m: [9000, 12000]}
receivers: {count: 4, range_m: [12000, 15000]}
satellites: {providers: 2, every_s: [60, 300], delay_s: [10, 120]}
