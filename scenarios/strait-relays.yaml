about: The strait, with every site that has a sensor in a ring of honest relays.
extends: strait+rings
relays: {loops: 3, loop_sites: 4}
