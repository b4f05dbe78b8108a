about: 10 honest sites and 200 vessels, most of them in a strait as crowded as the large one. For quick trials.
sea: {length_m: 16000, width_m: 6000, harbours: 1}
strait: {length_m: 5000, width_m: 3000, vessels: 140}
fleet: {vessels: 60, harbour_share: 0.5}
radars: {count: 5, patches: 2}
cameras: {count: 2}
receivers: {count: 2}
feeds: {sensors: 1, copies: 1}
relays: {loops: 1}
