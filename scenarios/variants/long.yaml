about: The run lasts ten minutes.
duration_s: 600
