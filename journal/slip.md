# The slip
