about: Every link is 6 to 8 s late.
links: {all_late: true}
