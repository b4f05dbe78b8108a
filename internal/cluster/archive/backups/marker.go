package backups

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// markerFile says, by sector, at which sequence a restored history's new log must begin. It also has the format of the data
// directory. That is here because every release's node reads this file before it writes anything, and those up to format 9 stop
// at a value that is no number. Their other commands, which may still have work to do there, never read it.
const markerFile = "restored.json"

// Format is that of the data which this program writes. Raise it when the release before could not read some of that.
const Format = 10

const formatKey = "format"

type format struct {
	Number int    `json:"number"`
	Note   string `json:"note"` // for whoever is sent here by an earlier release's error
}

func readMarker(dir string) (marker map[string]json.RawMessage, err error) {
	text, err := disk.ReadFile(filepath.Join(dir, markerFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return map[string]json.RawMessage{}, nil
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("%w: it is another user's: give the data directory to the node's user, with chown -R", err)
	case err != nil:
		return nil, err
	}
	if err := json.Unmarshal(text, &marker); err != nil || marker == nil {
		return nil, damagedMarker(dir)
	}
	return marker, nil
}

// ErrMarkerDamaged matters only to a node that has yet to run after a restore. MarkFormat replaces such a file.
var ErrMarkerDamaged = errors.New("it is damaged")

func damagedMarker(dir string) error {
	return fmt.Errorf("%s: %w: run coastpic restore again", filepath.Join(dir, markerFile), ErrMarkerDamaged)
}

func writeMarker(dir string, marker any) error {
	text, _ := json.Marshal(marker) // it has only numbers and text
	return wholefile.Write(filepath.Join(dir, markerFile), text)
}

// FirstSequences returns, for a restored history, where each sector's log begins if it is new. It fails for any history of a later Format.
func FirstSequences(dir string) (map[string]uint64, error) {
	marker, err := readMarker(dir)
	firsts := map[string]uint64{}
	for key, value := range marker {
		var first uint64
		var found format
		switch {
		case key != formatKey && json.Unmarshal(value, &first) == nil:
			firsts[key] = first
		case key != formatKey || json.Unmarshal(value, &found) != nil:
			err = damagedMarker(dir)
		case found.Number > Format:
			return nil, fmt.Errorf("a newer release has written %s, in format %d, and this program reads up to %d. Nothing was changed: "+
				"start the newer program again, or go back by a backup, as docs/upgrading.md says", dir, found.Number, Format)
		}
	}
	return firsts, err
}

// MarkFormat makes the releases of earlier formats refuse to run a node on a history.
func MarkFormat(dir string) error {
	marker, err := map[string]json.RawMessage{}, error(nil)
	if _, damage := FirstSequences(dir); !errors.Is(damage, ErrMarkerDamaged) {
		marker, err = readMarker(dir)
	}
	if err != nil {
		return err
	}
	own, _ := json.Marshal(format{Format, "A release after 0.9.0 has written this data directory, and earlier ones cannot read it. " +
		"Nothing is damaged, so do not restore or delete anything: start the newer program again."}) // as in writeMarker
	if string(marker[formatKey]) == string(own) {
		return nil
	}
	marker[formatKey] = own
	return writeMarker(dir, marker)
}
