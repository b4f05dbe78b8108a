about: A long coast whose radars leave gaps, so that many ships are only heard. Labels are untrustworthy.
extends: labels+shadows
duration_s: 240
sea: {lat: 44.6, lon: -31, length_m: 120000, width_m: 20000, harbours: 3}
strait: {vessels: 60}
fleet: {vessels: 440}
radars: {count: 8, range_m: [9000, 16000]}
cameras: {count: 3}
receivers: {count: 5}
feeds: {sensors: 2, copies: 1}
relays: {loops: 1}
