package book

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
)

// The bounds on what operators do.
const (
	MostNotes     = 4096
	mostNoteBytes = 2000
	MostReports   = 64  // in a sighting
	MostRulings   = 256 // merges and splits that stand
	// KeptRulings leaves room for those that are undone, and for several nodes that each take the last place.
	KeptRulings = 2 * MostRulings
)

// Check says what is wrong with the form of an operator's act. A step must be given no act that fails.
func Check(act *api.Act) error {
	switch act.Kind {
	case api.PutZone:
		return checkZone(act.Zone, coast.CheckZone)
	case api.RemoveZone:
		return checkZone(act.Zone, func(api.Zone) error { return nil })
	case api.Acknowledge:
		return required(act.Alert, "alert")
	case api.Undo:
		return required(act.Undoes, "undoes")
	case api.PutNote:
		return checkNote(act)
	case api.Merge, api.Split:
		return checkRuling(act.Tracks)
	}
	return marks.Check(act)
}

func required(value, field string) error {
	if value == "" {
		return fmt.Errorf("%q is missing", field)
	}
	return nil
}

func checkZone(zone *api.Zone, check func(api.Zone) error) error {
	if zone == nil {
		return errors.New(`"zone" is missing`)
	}
	return check(*zone)
}

func checkNote(act *api.Act) error {
	switch {
	case len(act.Tracks) != 1:
		return errors.New("a note is about one track")
	case len(act.Text) > mostNoteBytes:
		return fmt.Errorf("the note has %d bytes: shorten it to %d", len(act.Text), mostNoteBytes)
	case !utf8.ValidString(act.Text):
		return errors.New("the note is not UTF-8")
	}
	return nil
}

func checkRuling(sides []api.Sighting) error {
	if len(sides) != 2 {
		return fmt.Errorf("a merge or a split has two sides, not %d", len(sides))
	}
	for _, side := range sides {
		if len(side.Reports) == 0 || len(side.Reports) > MostReports {
			return fmt.Errorf("each side of a merge or a split needs from 1 to %d reports, and one has %d", MostReports, len(side.Reports))
		}
	}
	for _, report := range sides[0].Reports {
		if slices.ContainsFunc(sides[1].Reports, report.SameLabel) {
			return fmt.Errorf("label %q of %s is on both sides: choose two different tracks", report.Label, report.Site)
		}
	}
	return nil
}
