package region_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
)

type logEntry struct {
	stampMs int64
	data    []byte
}

// eastLog returns all that the east of the halved coast logs while vessels sail about the seam: its reports, the west's
// copies and handovers, and its own receipts. The west is down from second 45 on.
func eastLog(layout *coast.Layout) (entries []logEntry) {
	const seconds, westDownFrom = 85, 45
	vessels := []string{"1,e=-60,ve=2", "2,e=120,n=300,ve=-3", "3,e=-900,n=600", "4,e=5000,ve=4"}
	regions := []*region.Region{region.New(layout, 0), region.New(layout, 1)}
	var log func(second int64, part region.Part) []api.Verdict
	log = func(second int64, part region.Part) []api.Verdict {
		if part.Region == 1 {
			entries = append(entries, logEntry{secondMs(second), part.Record.Append(nil)})
		} else if second >= westDownFrom {
			return nil
		}
		verdicts, cuts := regions[part.Region].Apply(secondMs(second), part.Record)
		for _, cut := range cuts {
			for _, handover := range cut.Handovers() {
				log(second, handover)
				if receipt, needed := handover.Receipt(); needed && second < westDownFrom {
					log(second, receipt)
				}
			}
		}
		return verdicts
	}
	for second := range int64(seconds) {
		// This one turns back short of the seam, and its course goes on into the west.
		turning := fmt.Sprintf("5,e=%d,n=900,ve=-4", 150+4*max(0, second-25))
		for _, site := range layout.Coast.Sites {
			scan := &api.Scan{Site: site.ID, TimeMs: secondMs(second)}
			for _, text := range append(vessels, turning) {
				scan.Tracks = append(scan.Tracks, parseReport(text, float64(second)))
			}
			for _, home := range must(region.Route(layout, scan, &api.Acknowledgement{})) {
				if verdicts := log(second, home); verdicts != nil {
					for _, margin := range region.Copies(layout, home, verdicts) {
						log(second, margin)
					}
				}
			}
		}
	}
	return entries
}

func replay(r *region.Region, entries []logEntry, fromMs int64) (cuts []*region.Cut) {
	for _, entry := range entries {
		if entry.stampMs >= fromMs {
			_, more := r.Apply(entry.stampMs, must(region.DecodeRecord(entry.data)))
			cuts = append(cuts, more...)
		}
	}
	return cuts
}

// describe gives all that others learn of some cuts.
func describe(cuts []*region.Cut) (all []string) {
	for _, cut := range cuts {
		text := fmt.Sprint(cut.Version, cut.Proposed().Digest, cut.Proposal())
		for _, handover := range cut.Handovers() {
			text += string(handover.Record.Append(nil))
		}
		all = append(all, text)
	}
	return all
}

func TestARegionResumesWithWhatItKnewOfItsNeighbour(t *testing.T) {
	layout := halvedCoast()
	entries := eastLog(layout)
	cuts := replay(region.New(layout, 1), entries, 0)
	want := describe(cuts)
	differing := func(spoil func(*tracking.Memory)) (seconds []int64) {
		for i, cut := range cuts {
			if cut.Final {
				resumed := must(region.Resume(layout, 1, cut.Checkpoint()))
				resumed.Spoil(spoil)
				if fromMs, _ := resumed.ReplayFromMs(); !slices.Equal(describe(replay(resumed, entries, fromMs)), want[i+1:]) {
					seconds = append(seconds, (cut.TimeMs-epochMs)/1000)
				}
			}
		}
		return seconds
	}
	if seconds := differing(func(*tracking.Memory) {}); len(seconds) > 0 {
		t.Errorf("it goes on otherwise after the checkpoints of seconds %v", seconds)
	}
	for what, lose := range map[string]func(*tracking.Memory){
		"its courses":                  func(m *tracking.Memory) { m.Courses = nil },
		"when the west was last heard": func(m *tracking.Memory) { m.HeardMs = nil },
	} {
		if len(differing(lose)) == 0 {
			t.Errorf("no checkpoint would be the worse for losing %s", what)
		}
	}
}
