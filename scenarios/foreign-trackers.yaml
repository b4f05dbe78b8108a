about: The bay, with other makers' trackers. Some claim that even their clutter exists.
extends: bay+foreign
