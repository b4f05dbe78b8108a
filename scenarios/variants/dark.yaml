about: No vessel broadcasts.
fleet: {dark_share: 1}
