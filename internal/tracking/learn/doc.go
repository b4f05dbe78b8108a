// Package learn keeps what is known of the sites: their offsets, fields of view and clutter, which of them share an input, and whether
// ships show their hulls to them. It learns from each final's scene, by package audit, and says what that means for the next step.
package learn
