package siege

import (
	_ "embed"
	"encoding/json"
)

//go:embed known.json
var known []byte

// Known returns the worst attacks that searches have found, by name.
func Known() (attacks map[string]Attack) {
	if err := json.Unmarshal(known, &attacks); err != nil {
		panic(err) // the file is part of the program
	}
	return attacks
}
