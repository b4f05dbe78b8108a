package shown

import (
	"io"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/trail"
)

// Search adds the sightings in a picture that a trail wants.
func (p *Picture) Search(search *trail.Search) {
	for known := -1; known != search.Known(); {
		known = search.Known()
		for i := range p.tracks {
			if t := &p.tracks[i]; search.Wants(t.id, t.was, t.mmsi) {
				t.sight(p.Moment, search)
			}
		}
	}
}

func (t *track) sight(m Moment, search *trail.Search) {
	timeMs, placed := placedMs(m.TimeMs, t.seenMs, *t.at(flagsColumn))
	if !placed {
		return
	}
	point := api.TrailPoint{TimeMs: timeMs, SeenMs: t.seenMs, ID: t.id}
	point.Lat, point.Lon = t.position()
	sighting := trail.Sighting{TrailPoint: point, Final: m.Final, Was: strings.Fields(t.was), MMSI: t.mmsi}
	_, sighting.Class = unpackFlags(*t.at(flagsColumn))
	sighting.Akin = append(strings.Fields(t.partOf), strings.Fields(t.maybeWas)...)
	search.Add(sighting)
}

// SearchFile adds the sightings in a file that a trail wants. It reads only the pages that hold them.
func SearchFile(content io.ReaderAt, bytes int64, search *trail.Search) error {
	file, err := columnar.Open(content, bytes, schema)
	if err != nil || file.Rows(0) == 0 {
		return err
	}
	index, err := file.Note(indexKey)
	if err != nil {
		return err
	}
	rows := file.Read(0)
	defer rows.Close()
	for known := -1; known != search.Known() && rows.Err() == nil; {
		known = search.Known()
		spans, err := spansFor(index, search)
		if err != nil {
			return err
		}
		for _, s := range spans {
			searchRows(rows, s, search)
		}
	}
	return rows.Err()
}

func termsOf(search *trail.Search) (terms []string) {
	if search.MMSI != 0 {
		terms = append(terms, mmsiTerm(search.MMSI))
	}
	for _, id := range search.IDs {
		terms = append(terms, idTerm(id), formerTerm(id))
	}
	return terms
}

func spansFor(index []byte, search *trail.Search) (spans []span, err error) {
	for _, term := range termsOf(search) {
		more, err := lookUp(index, term)
		if err != nil {
			return nil, err
		}
		spans = append(spans, more...)
	}
	slices.SortFunc(spans, func(a, b span) int { return a.first - b.first })
	return slices.Compact(spans), nil
}

func searchRows(rows *columnar.Rows, s span, search *trail.Search) {
	for i := s.first; i < s.end; i++ {
		id, was := strings.Clone(rows.Text(idColumn, i)), strings.Clone(rows.Text(wasColumn, i))
		mmsi := uint32(rows.Integer(mmsiColumn, i))
		if !search.Wants(id, was, mmsi) {
			continue
		}
		t := track{vessel: &vessel{who: who{id: id, was: was, mmsi: mmsi}}, seenMs: rows.Integer(seenColumn, i)}
		t.partOf, t.maybeWas = strings.Clone(rows.Text(partOfColumn, i)), strings.Clone(rows.Text(maybeWasColumn, i))
		*t.at(flagsColumn) = int32(rows.Integer(flagsColumn, i))
		*t.at(latColumn), *t.at(lonColumn) = int32(rows.Integer(latColumn, i)), int32(rows.Integer(lonColumn, i))
		moment := Moment{rows.Integer(timeColumn, i), rows.Integer(finalColumn, i) != 0}
		if rows.Err() != nil {
			return
		}
		t.sight(moment, search)
	}
}
