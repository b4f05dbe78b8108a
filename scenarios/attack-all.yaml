about: The bay with real hulls, while radars pull, drag and invent tracks and an area is spoofed.
extends: bay+hulls+attacked
duration_s: 240
