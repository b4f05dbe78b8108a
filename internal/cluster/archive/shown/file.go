package shown

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"

	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/prefetch"
)

// A file is one row group. An id's rows are together: revision 0 before the final, each in order of time. So neighbouring rows are
// much alike. The ids are in order of place, where earlier releases had them in their own order.
// Its metadata lists the pictures, since one without tracks has no row, and has an index of the ids.
const (
	picturesKey = "coastpic.pictures.v1"
	indexKey    = "coastpic.vessels.v1"
)

// Write writes some pictures, of which no two have one moment. See columnar.NewWriter for beforeStep.
func Write(to io.Writer, pictures []*Picture, beforeStep func()) error {
	pictures = slices.SortedFunc(slices.Values(pictures), func(a, b *Picture) int {
		return cmp.Or(cmp.Compare(bit(a.Final), bit(b.Final)), cmp.Compare(a.TimeMs, b.TimeMs))
	})
	order := byVessel(pictures, beforeStep)
	file, vessels := columnar.NewWriter(to, schema, beforeStep), indexer{}
	err := file.WriteGroup(len(order), func(i int, row *columnar.Row) {
		next := order[min(i+2*ahead, len(order)-1)]
		prefetch.Value(&pictures[next.picture].tracks[next.track])
		p := pictures[order[i].picture]
		t := &p.tracks[order[i].track]
		t.fill(row)
		row.Integers[timeColumn], row.Integers[finalColumn] = p.TimeMs, bit(p.Final)
		if vessels.add(i, t.vessel); *t.at(flagsColumn)&lateFixRow != 0 {
			vessels.terms = append(append(vessels.terms, hourTerm(t.seenMs)), asFixTerms(t.terms())...)
		}
	})
	if err != nil {
		return err
	}
	list, _ := json.Marshal(append([]*Picture{}, pictures...)) // it cannot fail
	file.Note(picturesKey, list)
	file.Note(indexKey, vessels.finish(len(order)))
	return file.Close()
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

type place struct{ picture, track int32 }

// byVessel is a counting sort of all the pictures' tracks.
func byVessel(pictures []*Picture, beforeStep func()) []place {
	type rowsOfID struct {
		id    string
		along uint64
		next  int32 // first its number of rows, and then where its next one goes
	}
	var ids, ofTrack []*rowsOfID
	byID := map[string]*rowsOfID{}
	for _, p := range pictures {
		beforeStep()
		for i := range p.tracks {
			t := &p.tracks[i]
			rows := byID[t.id]
			if rows == nil {
				rows = &rowsOfID{id: t.id, along: columnar.AlongCurve(*t.at(latColumn), *t.at(lonColumn))}
				byID[t.id], ids = rows, append(ids, rows)
			}
			rows.next, ofTrack = rows.next+1, append(ofTrack, rows)
		}
	}
	slices.SortFunc(ids, func(a, b *rowsOfID) int { return cmp.Or(cmp.Compare(a.along, b.along), cmp.Compare(a.id, b.id)) })
	var end int32
	for _, rows := range ids {
		rows.next, end = end, end+rows.next
	}
	order := make([]place, end)
	for k, p := range pictures {
		beforeStep()
		for i, rows := range ofTrack[:len(p.tracks)] {
			order[rows.next] = place{int32(k), int32(i)}
			rows.next++
		}
		ofTrack = ofTrack[len(p.tracks):]
	}
	return order
}

// Read returns all of a file's pictures.
func Read(content io.ReaderAt, bytes int64, beforeStep func()) ([]*Picture, error) {
	return ReadSome(content, bytes, Selection{}, beforeStep)
}

// Selection says what a reader wants. A nil field wants all.
type Selection struct {
	Moments func(Moment) bool
	Box     *coast.Bounds
}

// ReadSome returns all of a file's pictures, but gives them only the tracks that are wanted. That is several times as quick.
func ReadSome(content io.ReaderAt, bytes int64, wanted Selection, beforeStep func()) (pictures []*Picture, err error) {
	file, err := columnar.Open(content, bytes, schema)
	if err != nil {
		return nil, err
	}
	list, err := file.Note(picturesKey)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(list, &pictures); err != nil || file.Rows(0) == 0 {
		return pictures, err
	}
	byMoment := map[Moment]*Picture{}
	for _, p := range pictures {
		byMoment[p.Moment] = p
		if wanted.Box == nil && (wanted.Moments == nil || wanted.Moments(p.Moment)) {
			p.tracks = make([]track, 0, file.Rows(0)/len(pictures)*21/20)
		}
	}
	if err := readTracks(file, byMoment, wanted, beforeStep); err != nil {
		return nil, err // a part of a picture would pass for emptier water
	}
	for _, p := range pictures {
		beforeStep()
		p.sortByID()
	}
	return pictures, nil
}

func readTracks(file *columnar.File, pictures map[Moment]*Picture, wanted Selection, beforeStep func()) error {
	rows := file.Read(0)
	defer rows.Close()
	var before *vessel
	unit := math.Pow10(degreePlaces)
	for i := range rows.Near(wanted.Box, latColumn, lonColumn, beforeStep) {
		moment := Moment{rows.Integer(timeColumn, i), rows.Integer(finalColumn, i) != 0}
		if wanted.Moments != nil && !wanted.Moments(moment) {
			continue
		}
		if wanted.Box != nil && !wanted.Box.Contains(float64(rows.Integer(latColumn, i))/unit, float64(rows.Integer(lonColumn, i))/unit) {
			continue
		}
		p := pictures[moment]
		if p == nil {
			return cmp.Or(rows.Err(), fmt.Errorf("row %d is of no picture in the file's list", i))
		}
		t := trackIn(rows.Row(i), before)
		p.tracks, before = append(p.tracks, t), t.vessel
	}
	return rows.Err()
}

// sortByID sorts their places, and then moves each track once.
func (p *Picture) sortByID() {
	order := inOrderOfID(len(p.tracks), func(i int) string { return p.tracks[i].id })
	for first := range order {
		held, to := p.tracks[first], first
		for ; order[to].Place != first; to, order[to].Place = order[to].Place, to {
			p.tracks[to] = p.tracks[order[to].Place]
		}
		p.tracks[to], order[to].Place = held, to
	}
}
