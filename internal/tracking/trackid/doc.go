// Package trackid is the id that a fused track is shown under.
package trackid
