about: The quiet coast, where one boat's satellite fix drifts 300 m.
extends: quiet
quiet: {odd: drifting_fix}
