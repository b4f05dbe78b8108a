about: 30% of the sites are wrong. The seed chooses how, and when.
mixture:
  share: 0.3
  of:
    - {kind: multiplying_relay, size: [0.6, 1.2]}
    - {kind: bearing_offset, size: [0.2, 1.5]}
    - {kind: range_offset, size: [40, 250]}
    - {kind: clock_offset, size: [1000, 5000]}
    - {kind: understated, size: [2, 100]}
    - {kind: frozen}
