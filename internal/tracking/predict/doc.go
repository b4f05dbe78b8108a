// Package predict carries each local track's newest report to the picture's time, and corrects it for what is known of its site.
// The result is the scene that package associate groups, with the operators' splits marked in it.
package predict
