about: A receiver hears 50 ships, and a small radar sees from none to ten more with it. The control for the other quiet coasts.
duration_s: 240
sea: {length_m: 44000, width_m: 8000, harbours: 0}
strait: {length_m: 18000, width_m: 3000}
fleet: {vessels: 50, dark_share: 0}
quiet: {boats: [0, 10]}
radars: {at: [[50.222, -12.5]], range_m: [6000, 6000], shadows: 0, false_alarms: 5}
receivers: {at: [[50.223, -12.49]]}
