// Package tracking turns the newest report of every site's track into the tracks of a picture.
//
// Two memories run the same step. The live one advances each second on what has arrived. The final one runs
// behind, on the closed set of reports, and is the one that learns about the sites; the live one takes up its
// learning and its names. Fused positions are never fed back: that would be one more echo.
//
// Memories and steps never change once made, and are safe on any goroutine.
//
// Each stage of a step is a package below this one, and tracking.go runs them in order. README.md lists them.
// This package also has the Fleet, in which a memory outlasts a change of the rules.
package tracking
