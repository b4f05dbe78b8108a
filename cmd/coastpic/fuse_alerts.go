package main

import (
	"encoding/json"
	"errors"
	"strings"

	"coastpic/api"
	"coastpic/internal/recording"
)

var errAlertsAreJSON = errors.New("alerts have no binary form: give --alerts a name that ends in .jsonl or .jsonl.gz")

func createAlerts(path string, others ...string) (*recording.Writer, error) {
	if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".pb") {
		return nil, errAlertsAreJSON
	}
	return createBeside(path, others...)
}

// alertLine is an alert as an entry of a file.
type alertLine struct{ api.Alert }

func (alertLine) AppendBinary([]byte) ([]byte, error) { return nil, errAlertsAreJSON }

func (l alertLine) AppendJSON(b []byte) []byte {
	text, _ := json.Marshal(l.Alert) // its numbers are finite
	return append(b, text...)
}
