about: A strait whose honest trackers keep an acceleration, for long enough that they could be taken for a loop.
extends: strait+accelerating
duration_s: 120
strait: {vessels: 200}
fleet: {vessels: 20, dark_share: 0.6}
