// Package scenarios builds the scenario files into the program, so that they can be run by name.
package scenarios

import "embed"

// Files holds the scenarios, and under variants/ the changes that can be laid over any of them.
//
//go:embed *.yaml variants/*.yaml
var Files embed.FS
