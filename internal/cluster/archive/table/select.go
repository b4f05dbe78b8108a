package table

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/radix"
)

// Selection says which reports an export wants.
type Selection struct {
	FromMs, ToMs int64
	Within       func(lat, lon float64) bool
	Box          *coast.Bounds // optional: they must lie in it too
}

// Has reports whether a report at some place is wanted.
func (s *Selection) Has(lat, lon float64) bool {
	return (s.Box == nil || s.Box.Contains(lat, lon)) && s.Within(lat, lon)
}

// Selected is a report and its place in the log. Its LoggedMs is not set.
type Selected struct {
	api.LoggedReport
	Sequence uint64
	place    int64
}

// Select returns some of a group's reports in the order of the log, and the stamp of each of the group's entries.
// It reads two columns of every row, and the other fifty only near those that are wanted. It calls beforeStep for each page.
func (r *Reader) Select(group int, wanted Selection, beforeStep func()) (reports []*Selected, stampsMs []int64, err error) {
	stampsMs = r.Groups[group].otherStamps()
	count, first := r.file.Rows(group), r.Groups[group].FirstSequence
	if count == 0 {
		return nil, stampsMs, nil
	}
	rows := r.file.Read(group)
	defer rows.Close()
	rows.Pairs(sequenceColumn, loggedColumn, func(sequences, loggedMs []int64) {
		beforeStep()
		for i, sequence := range sequences {
			if index := uint64(sequence) - first; index < uint64(len(stampsMs)) {
				stampsMs[index] = loggedMs[i]
			}
		}
	})
	for i := range rows.Near(wanted.Box, latColumn, lonColumn, beforeStep) {
		timeMs, lat, lon := rows.Integer(timeColumn, i), rows.Integer(latColumn, i), rows.Integer(lonColumn, i)
		if timeMs < wanted.FromMs || timeMs > wanted.ToMs || !wanted.Has(exactPosition(lat, lon, rows.Text(remaindersColumn, i))) {
			continue
		}
		selected, err := (*row)(rows.Row(i)).selected()
		if err != nil {
			return nil, nil, cmp.Or(rows.Err(), err)
		}
		reports = append(reports, selected)
	}
	if rows.Err() != nil {
		return nil, nil, rows.Err()
	}
	placeInLog := func(i int) uint64 { return (reports[i].Sequence-first)<<32 | uint64(uint32(reports[i].place)) }
	inOrder := make([]*Selected, len(reports))
	for i, item := range radix.Order(len(reports), placeInLog) {
		inOrder[i] = reports[item.Place]
	}
	return inOrder, stampsMs, nil
}

// otherStamps has a place for each entry, and fills those of the entries without reports.
func (g *Group) otherStamps() []int64 {
	stampsMs, others := make([]int64, len(g.Sizes)), g.Others
	for i, size := range g.Sizes {
		if size == 0 && len(others) > 0 {
			stampsMs[i], others = others[0].StampMs, others[1:]
		}
	}
	return stampsMs
}

func (r *row) selected() (*Selected, error) {
	s := &Selected{Sequence: uint64(r.Integers[sequenceColumn]), place: r.Integers[placeColumn]}
	s.Site, s.TimeMs, s.Verdict = r.Texts[siteColumn], r.Integers[timeColumn], api.Verdict(r.Texts[verdictColumn])
	return s, r.report(&s.Report)
}
