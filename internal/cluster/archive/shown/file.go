package shown

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"coastpic/internal/cluster/archive/columnar"
)

// A file is one row group, in order of id, then revision 0 before the final, then time. So neighbouring rows are much
// alike, and a vessel's are together. Its metadata lists the pictures, since one without tracks has no row, and has an index.
const (
	picturesKey = "coastpic.pictures.v1"
	indexKey    = "coastpic.vessels.v1"
)

// Write writes some pictures, of which no two have one moment. See columnar.NewWriter for beforeStep.
func Write(to io.Writer, pictures []*Picture, beforeStep func()) error {
	pictures = slices.SortedFunc(slices.Values(pictures), func(a, b *Picture) int {
		return cmp.Or(cmp.Compare(bit(a.Final), bit(b.Final)), cmp.Compare(a.TimeMs, b.TimeMs))
	})
	order := byID(pictures, beforeStep)
	file, vessels := columnar.NewWriter(to, schema, beforeStep), indexer{}
	err := file.WriteGroup(len(order), func(i int, row *columnar.Row) {
		p := pictures[order[i].picture]
		t := &p.tracks[order[i].track]
		t.fill(row)
		row.Integers[timeColumn], row.Integers[finalColumn] = p.TimeMs, bit(p.Final)
		vessels.add(i, t.vessel)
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

// byID is a counting sort of all the pictures' tracks.
func byID(pictures []*Picture, beforeStep func()) []place {
	next := map[string]int32{} // first each id's number of rows, and then where its next one goes
	for _, p := range pictures {
		beforeStep()
		for i := range p.tracks {
			next[p.tracks[i].id]++
		}
	}
	var rows int32
	for _, id := range slices.Sorted(maps.Keys(next)) {
		next[id], rows = rows, rows+next[id]
	}
	order := make([]place, rows)
	for k, p := range pictures {
		beforeStep()
		for i := range p.tracks {
			order[next[p.tracks[i].id]] = place{int32(k), int32(i)}
			next[p.tracks[i].id]++
		}
	}
	return order
}

// Read returns all of a file's pictures.
func Read(content io.ReaderAt, bytes int64, beforeStep func()) ([]*Picture, error) {
	return ReadSome(content, bytes, Selection{}, beforeStep)
}

// Selection says what a reader wants. A nil function wants all.
type Selection struct {
	Moments func(Moment) bool
	Within  func(lat, lon float64) bool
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
		if wanted.Within == nil && (wanted.Moments == nil || wanted.Moments(p.Moment)) {
			p.tracks = make([]track, 0, file.Rows(0)/len(pictures)*21/20)
		}
	}
	if err := readTracks(file, byMoment, wanted, beforeStep); err != nil {
		return nil, err // a part of a picture would pass for emptier water
	}
	return pictures, nil
}

func readTracks(file *columnar.File, pictures map[Moment]*Picture, wanted Selection, beforeStep func()) error {
	const rowsPerStep = 4096
	rows := file.Read(0)
	defer rows.Close()
	var before *vessel
	unit := math.Pow10(degreePlaces)
	for i := 0; i < file.Rows(0) && rows.Err() == nil; i++ {
		if i%rowsPerStep == 0 {
			beforeStep()
		}
		moment := Moment{rows.Integer(timeColumn, i), rows.Integer(finalColumn, i) != 0}
		if wanted.Moments != nil && !wanted.Moments(moment) {
			continue
		}
		if wanted.Within != nil && !wanted.Within(float64(rows.Integer(latColumn, i))/unit, float64(rows.Integer(lonColumn, i))/unit) {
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
