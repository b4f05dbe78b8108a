// Package show adds to the picture what the earlier stages would hide, and may yet be a vessel: a possible part of a hull, an echo that has
// left its broadcast, or a track that a site is sure of. It comes after the stages that must not build on those.
package show
