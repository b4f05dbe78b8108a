// Package stitch matches each site's new reports to its local tracks, through changes of label, and ends those that are no longer reported.
// It looks at one site at a time, except to find the copies of a hung tracker's tracks.
package stitch
