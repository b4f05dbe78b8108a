package alerts

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"unicode/utf8"

	"coastpic/api"
	"coastpic/internal/coast"
)

// The bounds on what operators do.
const (
	MostNotes     = 4096
	mostNoteBytes = 2000
	MostReports   = 64 // in a sighting
	// mostSpent acts stay in the book after they have ceased to matter.
	mostSpent = 4096
)

// entry is an operator's act in the book.
type entry struct {
	api.Act
	UndoneMs int64 `json:"undone_ms,omitempty"`

	// A note is on the vessel that had this MMSI, if any, and has had these ids.
	MMSI     uint32    `json:"mmsi,omitempty"`
	Holdings []holding `json:"holdings,omitempty"`
}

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
	return nil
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

func (b Book) withActs(acts []api.Act, f *fleet) Book {
	if len(acts) == 0 {
		return b
	}
	b.Entries = slices.Clone(b.Entries)
	for _, act := range acts {
		e := entry{Act: act}
		switch act.Kind {
		case api.PutNote:
			e.attach(f)
		case api.Undo:
			b.strikeOut(act)
		}
		b.Entries = append(b.Entries, e)
	}
	b.dropSpent()
	return b
}

func (b *Book) strikeOut(undo api.Act) {
	for i := range b.Entries {
		if e := &b.Entries[i]; e.ID == undo.Undoes && e.UndoneMs == 0 {
			e.UndoneMs = undo.EffectMs
		}
	}
}

// dropSpent forgets the oldest acts that no zone, note or acknowledgement now rests on.
func (b *Book) dropSpent() {
	if len(b.Entries) <= mostSpent {
		return
	}
	needed := b.needed()
	excess := len(b.Entries) - len(needed) - mostSpent
	b.Entries = slices.DeleteFunc(b.Entries, func(e entry) bool {
		if excess <= 0 || needed[e.ID] {
			return false
		}
		excess--
		return true
	})
	if spent := slices.IndexFunc(b.Entries, func(e entry) bool { return !needed[e.ID] }); excess == 0 {
		b.ActsDroppedMs = max(b.ActsDroppedMs, b.Entries[spent].EffectMs)
		b.DroppedMs = max(b.DroppedMs, b.ActsDroppedMs)
	}
}

// needed returns the ids of the acts without which things would stand otherwise.
func (b *Book) needed() map[string]bool {
	ids, newest := map[string]bool{}, map[string]*entry{}
	for e := range b.inForce(Now, api.PutZone, api.RemoveZone) {
		newest[e.Zone.ID] = e
	}
	for id, e := range newest {
		if e.Kind == api.PutZone || slices.ContainsFunc(b.CoastZones, func(z api.Zone) bool { return z.ID == id }) {
			ids[e.ID] = true
		}
	}
	for _, e := range b.standingNotes(Now) {
		ids[e.ID] = true
	}
	acknowledged := b.acknowledgements(Now)
	for _, alert := range b.Raised {
		if signature := acknowledged[alert.ID]; signature != nil {
			ids[signature.Act] = true
		}
	}
	return ids
}

// inForce yields the acts of some kinds that had taken effect by a time, and were not undone by then.
func (b *Book) inForce(atMs int64, kinds ...api.ActKind) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for i := range b.Entries {
			e := &b.Entries[i]
			undone := e.UndoneMs != 0 && e.UndoneMs <= atMs
			if e.EffectMs > atMs || undone || !slices.Contains(kinds, e.Kind) {
				continue
			}
			if !yield(e) {
				return
			}
		}
	}
}

// Acts returns what operators did, oldest first.
func (b *Book) Acts() []api.Act {
	acts := make([]api.Act, len(b.Entries))
	for i := range acts {
		acts[i] = b.Entries[i].Act
	}
	return acts
}
