about: No broadcast states a size or a type.
fleet: {sizeless_share: 1}
