package table

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Selection says which reports an export wants.
type Selection struct {
	FromMs, ToMs int64
	Within       func(lat, lon float64) bool
}

// Selected is a report and its place in the log. Its LoggedMs is not set.
type Selected struct {
	api.LoggedReport
	Sequence uint64
	place    int64
}

// Select returns some of a group's reports in the order of the log, and the stamp of each of the group's entries.
// It reads six columns of every row, and the other fifty only of those that are wanted.
func (r *Reader) Select(group int, wanted Selection) (reports []*Selected, stampsMs []int64, err error) {
	stampsMs = r.Groups[group].otherStamps()
	count, first := r.file.Rows(group), r.Groups[group].FirstSequence
	if count == 0 {
		return nil, stampsMs, nil
	}
	rows := r.file.Read(group)
	defer rows.Close()
	for i := 0; i < count && rows.Err() == nil; i++ {
		sequence := uint64(rows.Integer(sequenceColumn, i))
		if sequence-first < uint64(len(stampsMs)) {
			stampsMs[sequence-first] = rows.Integer(loggedColumn, i)
		}
		if timeMs := rows.Integer(timeColumn, i); timeMs < wanted.FromMs || timeMs > wanted.ToMs {
			continue
		}
		if !wanted.Within(exactPosition(rows.Integer(latColumn, i), rows.Integer(lonColumn, i), rows.Text(remaindersColumn, i))) {
			continue
		}
		selected, err := (*row)(rows.Row(i)).selected()
		if err != nil {
			return nil, nil, err
		}
		reports = append(reports, selected)
	}
	slices.SortFunc(reports, func(a, b *Selected) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.place, b.place))
	})
	return reports, stampsMs, rows.Err()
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
