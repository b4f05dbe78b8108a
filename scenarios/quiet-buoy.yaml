about: The quiet coast, with a buoy 200 m from a broadcasting boat that the radar cannot see.
extends: quiet
quiet: {odd: buoy}
