about: Each relay intersects its neighbour's tracks with its own at a fixed weight, which is honest, and sends each vessel once.
relays: {weight: [0.2, 0.7], both_share: 0}
