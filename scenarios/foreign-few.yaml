about: Two radars and a receiver, of other makes, in the southern tropics. No majority can be had.
extends: foreign
duration_s: 300
sea: {lat: -9.5, lon: 75, length_m: 24000, width_m: 9000, harbours: 1}
strait: {length_m: 10000, width_m: 5000, vessels: 80}
fleet: {vessels: 70}
radars: {count: 2, patches: 2}
receivers: {count: 1}
