// Package doubt finds what stands against a vessel's being where it is shown: a false broadcast, a dragged track, or a neighbour that it may
// be confused with. A doubt widens or flags a track, or takes the weight from one of its sources.
package doubt
