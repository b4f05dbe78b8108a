package tracking

import (
	"coastpic/api"
)

// A new region learns its vessels by listening, but a moored one may be heard only every 3 minutes.
// So that a split need not wait that long, the parent's handovers carry such reports from before it began.

// HandedReport is a report that came before the region that it is handed to was listening.
type HandedReport struct {
	Site   int
	TimeMs int64
	Report api.Report
}

const (
	// mostHandedReports keeps a handover within a record.
	mostHandedReports = 6000
	// quietMs is the age from which a report is handed over. Nearly all younger ones are about to be replaced.
	quietMs = 5000
	// A report can be this far ahead of the log's clock.
	earlyMs = 2000
)

// CanHandOver reports whether a picture has few enough such reports, with room for as many again.
func CanHandOver(picture *api.Picture) bool {
	count := 0
	for i := range picture.Tracks {
		track := &picture.Tracks[i]
		for _, source := range track.Sources {
			if picture.TimeMs-source.TimeMs >= quietMs && (&Reading{State: track.State, MMSI: track.MMSI}).moored() {
				count++
			}
		}
	}
	return 2*count <= mostHandedReports
}

// unheardBy returns the moored vessels' reports that a region which is splitting from this one has missed.
func (s *step) unheardBy(to int) (reports []HandedReport) {
	split, _ := s.Layout.Origin(to)
	if split.Parent != s.Region || s.TimeMs > split.AfterMs {
		return nil
	}
	missedUntilMs := min(split.AfterMs-split.WarmUpMs+1000+earlyMs, s.TimeMs-quietMs)
	for _, source := range s.sources {
		l, v := s.labelOf(source), &s.vessels[source.Group]
		if l.TimeMs <= missedUntilMs && l.Report.moored() && !source.ended && !v.dead && len(reports) < mostHandedReports &&
			s.Layout.Regions[to].Hears(l.Report.Lat, l.Report.Lon) {
			reports = append(reports, HandedReport{s.sites[source.Site].Site, l.TimeMs, l.Report.report(l.text(), l.Particulars)})
		}
	}
	return reports
}

func (r *Reading) moored() bool {
	return r.MMSI != 0 && float64(r.Ve*r.Ve)+float64(r.Vn*r.Vn) < mooredSpeed2
}

// handedBatches returns the handed reports of the labels that the memory lacks, each once.
func (s *step) handedBatches() (batches []*Batch) {
	newest := map[SiteLabel]*HandedReport{}
	for _, h := range s.Handovers {
		for i := range h.Reports {
			handed := &h.Reports[i]
			label := SiteLabel{handed.Site, KeyOf(handed.Report.Label)}
			if _, _, known := findLabel(s.before.Sites, label); !known && (newest[label] == nil || handed.TimeMs > newest[label].TimeMs) {
				newest[label] = handed
			}
		}
	}
	for label, handed := range newest { // gather puts them in order
		batch := NewBatch(handed.Site, handed.TimeMs, 1)
		batch.Add(label.Key, &handed.Report, new(Directory))
		batches = append(batches, batch)
	}
	return batches
}
