// Package naming gives every shown vessel its id, and keeps that through splits, joins, outages and the operators' merges.
// Where it cannot be sure, it says which other ids the vessel may have had.
package naming
