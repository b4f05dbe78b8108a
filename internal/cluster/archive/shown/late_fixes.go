package shown

import (
	"io"
	"slices"
	"strconv"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/remote"
	"coastpic/internal/trail"
)

// A late fix is kept with the pictures of the second in which it came, in a row of its own whose seen_ms is the fix's time.
// Trails and passages take it at that time, and pass over the remote track that was reckoned from it. Pictures have only that track.

// These bits of the column of flags tell the two kinds of row. Release 0.9.0 kept only the tracks, and set neither.
const (
	lateFixRow  = 1 << 23
	reckonedRow = 1 << 22
)

// AsLateFixes marks some tracks, which are late fixes, for Round.
func AsLateFixes(fixes []api.Track) []api.Track { return marked(fixes, lateFixRow) }

// AsReckoned does the same for remote tracks.
func AsReckoned(tracks []api.Track) []api.Track { return marked(tracks, reckonedRow) }

func marked(tracks []api.Track, kind api.Flags) []api.Track {
	for i := range tracks {
		tracks[i].Flags |= kind
	}
	return tracks
}

// placedMs returns when a row of some second's picture says that its vessel was at its place.
func placedMs(timeMs, seenMs int64, flags int32) (_ int64, says bool) {
	if flags&lateFixRow != 0 {
		return seenMs, true
	}
	return timeMs, flags&reckonedRow == 0
}

// The index lists a late fix under the hour in which it was taken, and under its vessel's terms with a mark. So a search of one
// time can tell which later files it needs.

const hourMs = 3600_000

func hourTerm(timeMs int64) string { return "h" + strconv.FormatInt(timeMs/hourMs, 10) }

func asFixTerms(terms []string) []string {
	for i := range terms {
		terms[i] = "f" + terms[i]
	}
	return terms
}

// LateFixes names those that were taken in a search's times and came after them. A search for no vessel wants every vessel's.
type LateFixes struct{ *trail.Search }

// terms returns lists, of each of which a file that has such a fix has a term.
func (l LateFixes) terms() (lists [][]string) {
	var hours []string
	for timeMs := max(l.FromMs, l.ToMs-remote.KeptMs) / hourMs * hourMs; timeMs <= l.ToMs; timeMs += hourMs {
		hours = append(hours, hourTerm(timeMs))
	}
	if vessel := termsOf(l.Search); len(vessel) > 0 {
		return [][]string{hours, asFixTerms(vessel)}
	}
	return [][]string{hours}
}

// In returns the places in an hour between which any may be.
func (l LateFixes) In(r Roll) Places {
	places := Places{nowhere.Last, nowhere.First}
	for _, terms := range l.terms() {
		found := r.find(terms)
		places = Places{max(places.First, found.First), min(places.Last, found.Last)}
	}
	return places
}

// MayBeIn reads only a file's index.
func (l LateFixes) MayBeIn(content io.ReaderAt, bytes int64) (bool, error) {
	file, err := columnar.Open(content, bytes, schema)
	if err != nil || file.Rows(0) == 0 {
		return false, err
	}
	index, err := file.Note(indexKey)
	lacks := func(terms []string) bool {
		return !slices.ContainsFunc(terms, func(term string) bool { return hasTerm(index, term) })
	}
	return err == nil && !slices.ContainsFunc(l.terms(), lacks), err
}
