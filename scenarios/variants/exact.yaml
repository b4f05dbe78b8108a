about: Numbers keep their full precision.
full_precision: true
