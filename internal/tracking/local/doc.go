// Package local is the local track, which is one site's track of one vessel, and the site that reports it.
//
// It holds each against its own past, which needs no other site: whether it moves as its velocity says (slip.go), follows its
// echoes (response.go), is only carried on (reckoning.go), repeats another's (copies.go), or has hung (hung.go).
// It knows nothing of vessels. Package stitch gives it each new report.
package local
