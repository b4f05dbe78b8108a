// Package draw fuses each shown vessel's sources into a track, with its margins and its bound. A Step does so on demand,
// for its own second or an earlier one. Nothing that it draws is evidence for a later step.
package draw
