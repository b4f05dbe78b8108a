package book

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
)

// A merged track shows both vessels' notes as one text, so an edit replaces both. If the merge is then undone or split, each vessel has
// its own note again. What the edit added stays on the track that it was written on, unconfirmed, since it may be about either.

// restored is a note that an edit had replaced, and that stands again.
type restored struct {
	Note   actKey `json:"note"`
	Text   string `json:"text"`
	FromMs int64  `json:"from_ms"`
}

// restoreUndone restores the notes of an act, which may be nil, if it is a merge that has been undone.
func (b *Book) restoreUndone(act *Entry) {
	if act != nil && act.Kind == api.Merge && act.UndoneMs != 0 {
		b.restoreNotes(act, act.UndoneMs)
	}
}

// WithPartedNotes moves back the notes on another sector's track whose merge has just been undone, if no link of ids keeps them there.
// No word comes of a vessel that is lost.
func (b Book) WithPartedNotes(f *fleet.Fleet) Book {
	entries := b.Entries
	for m := range entries {
		merge := &entries[m]
		if merge.Kind != api.Merge || merge.UndoneMs == 0 || f.TimeMs-merge.UndoneMs > fleet.PartedForMs {
			continue
		}
		for i := range entries {
			if entries[i].Holdings == nil {
				continue
			}
			own, holder := b.Entries[i].HolderAt(merge.EffectMs-1), b.Entries[i].HolderAt(calls.Now)
			wasMerged := slices.ContainsFunc(merge.Tracks, func(side api.Sighting) bool { return side.ID == own })
			if wasMerged && !f.HasOwnedSince(holder, 0) && !f.Register.Leads(own, holder) && entries[i].FoundMs < merge.EffectMs {
				b.Entries = slices.Clone(b.Entries)
				b.Entries[i].moveAbroad(f, own)
			}
		}
	}
	return b
}

// restoreSplit restores the notes of each merge whose two tracks a split puts on opposite sides.
func (b *Book) restoreSplit(split *Entry) {
	leaning := func(merged api.Sighting) (towardsFirst int) {
		for _, report := range merged.Reports {
			if slices.ContainsFunc(split.Tracks[0].Reports, report.SameLabel) {
				towardsFirst++
			} else if slices.ContainsFunc(split.Tracks[1].Reports, report.SameLabel) {
				towardsFirst--
			}
		}
		return towardsFirst
	}
	for merge := range b.InForce(split.EffectMs, api.Merge) {
		if leaning(merge.Tracks[0])*leaning(merge.Tracks[1]) < 0 {
			b.restoreNotes(merge, split.EffectMs)
		}
	}
}

// restoreNotes gives back, from some time, the notes that a merge had brought together.
func (b *Book) restoreNotes(merge *Entry, timeMs int64) {
	over := map[actKey][]*Entry{} // by note: those from before the merge that it stands for
	for _, e := range b.StandingNotes(merge.EffectMs) {
		over[e.key()] = []*Entry{e}
	}
	for e := range b.InForce(calls.Now, api.PutNote) {
		if e.EffectMs <= merge.EffectMs {
			continue
		}
		for _, key := range e.Over {
			over[e.key()] = append(over[e.key()], over[key]...)
		}
		wasAnothers := func(older *Entry) bool {
			id := older.HolderAt(merge.EffectMs - 1)
			return id != e.Tracks[0].ID && slices.ContainsFunc(merge.Tracks, func(side api.Sighting) bool { return side.ID == id })
		}
		if slices.ContainsFunc(over[e.key()], wasAnothers) {
			e.restore(over[e.key()], timeMs)
		}
		if e.EffectMs <= timeMs && slices.ContainsFunc(merge.Tracks, e.wasWrittenOn) {
			e.OnEither = true
			e.doubt(timeMs)
		}
	}
}

func (e *Entry) wasWrittenOn(side api.Sighting) bool {
	hadLabel := func(report api.ReportID) bool { return slices.ContainsFunc(side.Reports, report.SameLabel) }
	return e.Tracks[0].ID == side.ID || slices.ContainsFunc(e.Tracks[0].Reports, hadLabel)
}

// mayBeAnothers reports whether a note stays in doubt though its vessel proves who it is.
func (e *Entry) mayBeAnothers() bool { return e.OnEither || e.Restored != nil }

func (e *Entry) restore(older []*Entry, timeMs int64) {
	for _, note := range older {
		e.Over = slices.DeleteFunc(slices.Clone(e.Over), func(key actKey) bool { return key == note.key() })
		e.Restored = append(slices.Clip(e.Restored), restored{note.key(), note.Text, timeMs})
	}
	e.Over = append([]actKey(nil), e.Over...) // nil if empty, as it is after a snapshot
	e.doubt(timeMs)
}

// overAt returns the notes that a note replaced at a time.
func (e *Entry) overAt(timeMs int64) []actKey {
	over := slices.Clip(e.Over)
	for _, r := range e.Restored {
		if timeMs < r.FromMs {
			over = append(over, r.Note)
		}
	}
	return over
}

// textAt returns a note's text at a time, without what it had taken from notes that stood again by then.
func (e *Entry) textAt(timeMs int64) string {
	var theirs []string
	for _, r := range e.Restored {
		if r.FromMs <= timeMs {
			theirs = append(theirs, strings.Split(r.Text, "\n")...)
		}
	}
	if theirs == nil {
		return e.Text
	}
	var added []string
	for line := range strings.SplitSeq(e.Text, "\n") {
		if line = wordsAfter(theirs, line); line != "" {
			added = append(added, line)
		}
	}
	return strings.Join(added, "\n")
}

// wordsAfter returns what a line adds to the longest of some others that it begins with. One that is changed within is left whole.
func wordsAfter(others []string, line string) string {
	added := line
	for _, other := range others {
		rest, begins := strings.CutPrefix(line, other)
		if words := strings.TrimLeft(rest, " \t\r.,;:"); begins && (rest == "" || words != rest) && len(words) < len(added) {
			added = words
		}
	}
	return added
}
