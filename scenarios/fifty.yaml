about: A fifth of the full coast. 50 sites and 2,500 vessels, for sizing machines.
sea: {length_m: 190000, width_m: 18000, harbours: 6}
strait: {length_m: 14000, width_m: 5000, vessels: 625}
fleet: {vessels: 1875}
radars: {count: 26}
cameras: {count: 11}
receivers: {count: 9}
feeds: {sensors: 4, copies: 1}
relays: {loops: 5}
