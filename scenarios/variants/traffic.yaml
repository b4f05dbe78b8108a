about: Real hulls, with tugs and pilots alongside, shadowing and weaving craft, full anchorages and buoys.
extends: hulls
traffic: {alongside_share: 0.2, shadowed_share: 0.12, weaving_share: 0.02, anchored_share: 0.12, buoy_share: 0.04}
