about: Two radars and no broadcasts. One radar claims 5 m and pulls most vessels aside, and only the other can contradict it.
duration_s: 180
sea: {length_m: 12000, width_m: 5000, harbours: 0}
strait: {length_m: 8000, width_m: 4000, vessels: 50}
fleet: {dark_share: 1}
radars: {count: 2, patches: 1}
faults:
  - {kind: pull, count: 1, victims: 40, size: [50, 120], from_s: 20}
