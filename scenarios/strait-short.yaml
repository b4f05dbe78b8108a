about: The strait with 500 vessels for 40 s, on which the scoreboard measures the headline.
extends: strait
duration_s: 40
strait: {vessels: 500}
