// Package realdata finds the real recordings. They are other people's, so the project does not hold them:
// internal/trial/score/README.md says where each comes from.
package realdata

import (
	"fmt"
	"os"
	"path/filepath"
)

// Setting is the environment variable that names their folder. It adds tests on data that we did not make; that gain has
// no figure. It is unset since the recordings are not ours to ship. Set it after a change to the tracker (journal/accuracy.md).
const Setting = "COASTPIC_RECORDINGS"

// The recordings, by their places in that folder.
const (
	Solent     = "solent/SolentAIS_20160112_130211.csv"
	Danish     = "danish-ais/stream_example.txt"
	Australian = "amsa-ais/ais.txt.gz"
	World      = "world-ais/nmea-sample.gz"
	AISTypes   = "ais-types"
	Autoferry  = "autoferry"
)

// Path returns where a recording is, or an error that says why it is not to be had.
func Path(name string) (string, error) {
	folder := os.Getenv(Setting)
	if folder == "" {
		return "", fmt.Errorf("%s is a real recording, which is not part of the project: set %s to the folder that holds it", name, Setting)
	}
	path := filepath.Join(folder, name)
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("%s should be the absolute path of a folder that holds %s: %w", Setting, name, err)
	}
	return path, nil
}

// Need returns where a recording is, or skips the test.
func Need(test interface{ Skip(...any) }, name string) string {
	path, err := Path(name)
	if err != nil {
		test.Skip(err)
	}
	return path
}
