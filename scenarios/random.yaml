about: The seed draws the whole coast, with 1 to 60 sites, 3 to 3,000 vessels, hulls or none, and up to two faults.
random: true
