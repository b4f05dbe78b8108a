package packed

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking/columns"
)

// A scan's reports are the columns of their readings, one that says which have particulars, their labels, and the columns of the particulars.
// A scan with late fixes is a record of another kind, which ends with a column of their times.

const usualReportBytes = 64

func codeReadings(c *columns.Coder, reports []api.Report) {
	r := &reports[0]
	columns.Readings(c, reports, columns.Reading{
		State: &r.State, Existence: &r.Existence, HeadingDeg: &r.HeadingDeg, Status: &r.Status, MMSI: &r.MMSI, SeenMs: &r.SeenMs,
	})
}

func codeLabels(c *columns.Coder, reports []api.Report, described []bool) {
	columns.Flags(c, described, &described[0])
	columns.Texts(c, reports, &reports[0].Label)
}

func codeParticulars(c *columns.Coder, all []api.Particulars) {
	if len(all) == 0 {
		return
	}
	p := &all[0]
	columns.Integers(c, all, &p.ShipType, &p.LengthM, &p.BeamM, &p.IMO)
	columns.Numbers(c, all, &p.ToBowM, &p.ToSternM, &p.ToPortM, &p.ToStarboardM, &p.DraughtM)
	columns.Texts(c, all, &p.Name, &p.CallSign, &p.Destination)
}

// gatherings lends the lists in which a scan's particulars are put side by side.
var gatherings = sync.Pool{New: func() any { return new([]api.Particulars) }}

func appendReports(b []byte, reports []api.Report, withFixes bool) []byte {
	if len(reports) == 0 {
		return b
	}
	gathering := gatherings.Get().(*[]api.Particulars)
	defer gatherings.Put(gathering)
	described, particulars := make([]bool, len(reports)), (*gathering)[:0]
	for i := range reports {
		if p := reports[i].Particulars; p != nil {
			described[i], particulars = true, append(particulars, *p)
		}
	}
	*gathering = particulars
	return columns.Append(slices.Grow(b, usualReportBytes*len(reports)), func(c *columns.Coder) {
		codeReadings(c, reports)
		codeLabels(c, reports, described)
		codeParticulars(c, particulars)
		if withFixes {
			codeFixes(c, reports)
		}
	})
}

func hasFixes(reports []api.Report) bool {
	for i := range reports {
		if reports[i].FixMs != 0 {
			return true
		}
	}
	return false
}

func codeFixes(c *columns.Coder, reports []api.Report) {
	columns.Integers(c, reports, &reports[0].FixMs)
}

// readReports sets every field that a logged report has.
func readReports(b []byte, reports []api.Report, withFixes bool) (rest []byte, err error) {
	if len(reports) == 0 {
		return b, nil
	}
	return columns.Read(b, func(c *columns.Coder) {
		codeReadings(c, reports)
		readTexts(c, reports)
		if withFixes {
			codeFixes(c, reports)
		}
	})
}

// readTexts makes new particulars, so that a copy of a report outlasts Recycle.
func readTexts(c *columns.Coder, reports []api.Report) {
	described, count := make([]bool, len(reports)), 0
	codeLabels(c, reports, described)
	for _, is := range described {
		if is {
			count++
		}
	}
	particulars := make([]api.Particulars, count)
	codeParticulars(c, particulars)
	for i, is := range described {
		reports[i].Particulars, reports[i].FixMs = nil, 0
		if is {
			reports[i].Particulars, particulars = &particulars[0], particulars[1:]
		}
	}
}
