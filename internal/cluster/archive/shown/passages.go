package shown

import (
	"io"
	"math"

	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/passage"
)

// FindPassages adds a final's tracks that lie in a search's area.
func (p *Picture) FindPassages(search *passage.Search) {
	for i := 0; p.Final && i < len(p.tracks); i++ {
		t := &p.tracks[i]
		timeMs, placed := placedMs(p.TimeMs, t.seenMs, *t.at(flagsColumn))
		if lat, lon := t.position(); placed && search.MayHold(lat, lon) && search.Holds(timeMs, lat, lon) {
			search.Add(t.fix(timeMs, lat, lon, *t.at(flagsColumn)))
		}
	}
}

func (w *who) fix(timeMs int64, lat, lon float64, flags int32) passage.Fix {
	f := passage.Fix{ID: w.id, TimeMs: timeMs, Lat: lat, Lon: lon, MMSI: w.mmsi, Particulars: w.particulars, Akin: w.was}
	_, f.Class = unpackFlags(flags)
	if w.partOf != "" || w.maybeWas != "" {
		f.Akin += " " + w.partOf + " " + w.maybeWas
	}
	return f
}

// FindPassages does the same for a file. It reads only the pages near the area.
func FindPassages(content io.ReaderAt, bytes int64, search *passage.Search) error {
	file, err := columnar.Open(content, bytes, schema)
	if err != nil || file.Rows(0) == 0 {
		return err
	}
	rows, unit := file.Read(0), math.Pow10(degreePlaces)
	defer rows.Close()
	for i := range rows.Near(&search.Around, latColumn, lonColumn, func() {}) {
		lat, lon := float64(rows.Integer(latColumn, i))/unit, float64(rows.Integer(lonColumn, i))/unit
		if !search.MayHold(lat, lon) || rows.Integer(finalColumn, i) == 0 {
			continue
		}
		flags := int32(rows.Integer(flagsColumn, i))
		timeMs, placed := placedMs(rows.Integer(timeColumn, i), rows.Integer(seenColumn, i), flags)
		if !placed || !search.Holds(timeMs, lat, lon) {
			continue
		}
		w := who{id: rows.Text(idColumn, i), mmsi: uint32(rows.Integer(mmsiColumn, i)), particulars: rows.Text(particularsColumn, i)}
		if search.Sight != nil {
			w.was, w.partOf, w.maybeWas = rows.Text(wasColumn, i), rows.Text(partOfColumn, i), rows.Text(maybeWasColumn, i)
		}
		if fix := w.fix(timeMs, lat, lon, flags); rows.Err() == nil {
			search.Add(fix)
		}
	}
	return rows.Err()
}
