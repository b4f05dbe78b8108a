package board

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
)

// Read reads a file of figures.
func Read(path string) (figures []Figure, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(text) {
		var f Figure
		if err := json.Unmarshal(line, &f); err != nil {
			return nil, fmt.Errorf("line %d of %s is not a figure of the scoreboard: %w", len(figures)+1, path, err)
		}
		figures = append(figures, f)
	}
	return figures, nil
}

// Write puts each figure on a line of its own, so that a commit's diff shows which have moved.
func Write(path string, figures []Figure) error {
	var lines bytes.Buffer
	for _, f := range figures {
		if err := json.NewEncoder(&lines).Encode(f); err != nil {
			return err
		}
	}
	return os.WriteFile(path, lines.Bytes(), 0o644)
}
