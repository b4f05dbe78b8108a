// Package alerts keeps watch over a sector. Each second it takes the live tracks, the state of the
// sites and what operators did, and says which alerts are raised and which end.
//
// It is pure, so every replica and every replay has the same alerts. Memory.Advance follows the vessels (package fleet), enters
// the operators' acts (book), and runs the detectors (detect). A detector only says what is amiss in this second. Whether that has
// lasted long enough to raise an alert, or has been over for long enough to end one, is decided in one place (conditions).
package alerts
