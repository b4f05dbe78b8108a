package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// files is contents by name.
type files map[string][]byte

// write makes each file appear whole or not at all, readable by its owner alone.
func (f files) write(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, content := range f {
		draft, err := os.CreateTemp(dir, "."+name+"-*")
		if err != nil {
			return err
		}
		_, err = draft.Write(content)
		if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
			err = os.Rename(draft.Name(), filepath.Join(dir, name))
		}
		if err != nil {
			return fmt.Errorf("writing %s in %s: %w", name, dir, errors.Join(err, os.Remove(draft.Name())))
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
