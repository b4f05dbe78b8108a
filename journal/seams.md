# Seams
