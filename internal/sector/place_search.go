package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// WithPlaces returns a handover that says where its vessels were, though an earlier program wrote it. It goes by their labels'
// last reports, like WithSlowReports, which must come first.
func WithPlaces(layout *coast.Layout, index int, packed []byte, read ScanReader) ([]byte, error) {
	const searchedMs = 15_000 // in which the slowest antenna turns
	h, err := unpackHandover(packed)
	if err != nil {
		return nil, err
	}
	places := map[[2]string]*tracking.Place{}
	for _, vessel := range h.Vessels {
		for k := 0; k < len(vessel.Labels) && vessel.Last == nil; k++ {
			places[vessel.Labels[k]] = nil
		}
	}
	if len(places) == 0 {
		return packed, nil
	}
	note := func(scan *api.Scan, k int) {
		label := [2]string{scan.Site, scan.Tracks[k].Label}
		if last, wanted := places[label]; wanted && (last == nil || last.TimeMs < scan.TimeMs) {
			places[label] = tracking.PlaceOf(&scan.Tracks[k].State, scan.TimeMs)
		}
	}
	for i := range h.Slow {
		for k := range h.Slow[i].Tracks {
			note(&h.Slow[i], k)
		}
	}
	judge := h.sector(layout, index, h.ClockMs)
	err = read(h.ClockMs-searchedMs, func(string) bool { return true }, func(stampMs int64, record Record) bool {
		if h.ClockMs-searchedMs <= stampMs && stampMs < h.ClockMs {
			judge.eachAccepted(stampMs, record, note)
		}
		return stampMs < h.ClockMs
	})
	for i := range h.Vessels {
		vessel := &h.Vessels[i]
		if k := slices.IndexFunc(vessel.Labels, func(label [2]string) bool { return places[label] != nil }); k >= 0 && vessel.Last == nil {
			vessel.Last = places[vessel.Labels[k]]
		}
	}
	return h.pack(), err
}

// eachAccepted shows those of a record's reports that this sector accepts, or that another has.
func (s *Sector) eachAccepted(stampMs int64, record Record, show func(scan *api.Scan, k int)) {
	showAccepted(record, s.Apply(stampMs, Record{Scan: record.Scan}).Verdicts, show)
}

func showAccepted(record Record, verdicts []api.Verdict, show func(scan *api.Scan, k int)) {
	if record.Mail != nil {
		for _, letter := range record.Mail.Letters {
			for k := 0; letter.Scan != nil && k < len(letter.Scan.Tracks); k++ {
				show(letter.Scan, k)
			}
		}
	}
	for k, verdict := range verdicts {
		if verdict == api.Accepted {
			show(record.Scan, k)
		}
	}
}
