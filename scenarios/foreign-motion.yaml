about: The bay, with many fast craft, and many vessels that never hold a course.
extends: bay
fleet: {fast_share: 0.4, weaving_share: 0.5, harbour_share: 0.1}
