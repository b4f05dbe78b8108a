// Package detect has a detector for each kind of alert. Each looks at one second's vessels, and holds the conditions that it finds.
// To add a kind, add a file, and a line to the detectors in detect.go.
package detect
