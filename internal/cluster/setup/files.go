package setup

import (
	"encoding/json"
	"os"
	"path/filepath"

	"coastpic/internal/cluster/wholefile"
)

// files is contents by name.
type files map[string][]byte

// write makes each file appear whole or not at all, readable by its owner alone.
// The authority's certificate is no secret, and a copy of it must be readable by an agent's or a feed's own user.
func (f files) write(dir string) error {
	for name, content := range f {
		if err := wholefile.Write(filepath.Join(dir, name), content); err != nil {
			return err
		}
		if name == "ca.pem" {
			if err := os.Chmod(filepath.Join(dir, name), 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteJSON writes a value that holds secrets. A reader never sees a part of the file.
func WriteJSON(path string, value any) error {
	return files{filepath.Base(path): indented(value)}.write(filepath.Dir(path))
}

func indented(value any) []byte {
	text, _ := json.MarshalIndent(value, "", "  ") // plain structs always encode
	return append(text, '\n')
}
