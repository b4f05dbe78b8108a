package outage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
	"coastpic/internal/trial/truth"
)

// Measure is something that is counted, second by second, in the regions' pictures put together.
type Measure int

// All but the first are mistakes.
const (
	Tracks        Measure = iota
	IDsTwice              // an id is in two regions
	ReportsTwice          // a track has a report that one in another region has too
	VesselsTwice          // two regions show a vessel from some of the same labels, under any ids
	VesselsApart          // or from different labels, as one region would that failed to associate them
	Disowned              // no region shows a vessel, since those that have confirmed it leave it to each other
	Unclaimed             // or to one that has not confirmed it
	Renamed               // a vessel has another id than when it was last shown
	RenamedAcross         // of those, the ones in another region than then
	measures
)

func (m Measure) String() string {
	return [...]string{"tracks", "ids-twice", "reports-twice", "vessels-twice", "vessels-apart", "disowned", "unclaimed", "renamed", "renamed-across"}[m]
}

// Counts has one for each measure.
type Counts [measures]int

// Mistake says where to look for one that was counted.
type Mistake struct {
	Measure
	Second   int64 // of the run
	Revision int
	Where    string
}

// tally puts together the regions' pictures of each second, and counts what is wrong with them.
type tally struct {
	layout    *coast.Layout
	whole     truth.Run
	origins   origins
	result    *Result
	waiting   map[moment][]*picture // by region
	lastShown map[vesselIn]shown
}

type moment struct {
	timeMs   int64
	revision int
}

// unsettled stands for the revision of a final as it was proposed.
const unsettled = -1

type picture struct {
	tracks   []api.Track
	withheld []tracking.Withheld
}

type vesselIn struct {
	vessel   int32
	revision int
}

type shown struct {
	*api.Track
	region int
}

func (s shown) String() string {
	return fmt.Sprintf("%s in %s (%.5f, %.5f; %d sources)", s.ID, coast.RegionID(s.region), s.Lat, s.Lon, len(s.Sources))
}

func newTally(layout *coast.Layout, whole truth.Run, known origins, result *Result) *tally {
	return &tally{layout, whole, known, result, map[moment][]*picture{}, map[vesselIn]shown{}}
}

func (t *tally) take(now moment, index int, p *picture) {
	if now.timeMs <= t.whole.StartMs || now.timeMs > t.whole.EndMs {
		return
	}
	if t.waiting[now] == nil {
		t.waiting[now] = make([]*picture, len(t.layout.Regions))
	}
	pictures := t.waiting[now]
	if pictures[index] = p; !slices.Contains(pictures, nil) {
		delete(t.waiting, now)
		t.judge(now, pictures)
	}
}

func (t *tally) judge(now moment, pictures []*picture) {
	byVessel, byID, byReport := map[int32][]shown{}, map[string]shown{}, map[api.Source]shown{}
	for index, p := range pictures {
		t.counts(now)[Tracks] += len(p.tracks)
		for i := range p.tracks {
			own := shown{&p.tracks[i], index}
			if other, found := byID[own.ID]; found {
				t.note(IDsTwice, now, other, own)
			}
			byID[own.ID] = own
			if other, found := t.enterReports(byReport, own); found {
				t.note(ReportsTwice, now, other, own)
			}
			if vessel := t.origins.ofTrack(own.Track); vessel != truth.Clutter {
				byVessel[vessel] = append(byVessel[vessel], own)
			}
		}
	}
	for _, vessel := range slices.Sorted(maps.Keys(byVessel)) {
		t.judgeDoubles(now, byVessel[vessel])
		t.judgeName(now, vessel, byVessel[vessel])
	}
	t.judgeGaps(now, pictures, byVessel, byReport)
}

// enterReports lists the reports of a track that another region may hear, and returns any track that had one already.
func (t *tally) enterReports(byReport map[api.Source]shown, own shown) (rival shown, found bool) {
	hears := func(other int) bool { return t.layout.Regions[other].Hears(own.Lat, own.Lon) }
	if !slices.ContainsFunc(t.layout.Regions[own.region].Neighbours(), hears) {
		return shown{}, false
	}
	for _, source := range own.Sources {
		if other, listed := byReport[identity(source)]; listed && other.region != own.region {
			rival, found = other, true
		}
		byReport[identity(source)] = own
	}
	return rival, found
}

func identity(s api.Source) api.Source {
	return api.Source{Site: s.Site, Label: s.Label, TimeMs: s.TimeMs}
}

func (t *tally) judgeDoubles(now moment, tracks []shown) {
	for i, a := range tracks {
		for _, b := range tracks[:i] {
			if a.region != b.region && shareLabel(a.Track, b.Track) {
				t.note(VesselsTwice, now, b, a)
				return
			}
		}
	}
	if first, last := tracks[0], tracks[len(tracks)-1]; first.region != last.region {
		t.note(VesselsApart, now, first, last)
	}
}

func shareLabel(a, b *api.Track) bool {
	return slices.ContainsFunc(a.Sources, func(x api.Source) bool {
		return slices.ContainsFunc(b.Sources, func(y api.Source) bool { return x.Site == y.Site && x.Label == y.Label })
	})
}

// judgeName follows a vessel by one of its tracks, for as long as that one lasts.
func (t *tally) judgeName(now moment, vessel int32, tracks []shown) {
	last, known := t.lastShown[vesselIn{vessel, now.revision}]
	at := slices.IndexFunc(tracks, func(s shown) bool { return known && s.ID == last.ID })
	own := tracks[max(at, 0)]
	if t.lastShown[vesselIn{vessel, now.revision}] = own; !known || at >= 0 {
		return
	}
	if t.counts(now)[Renamed]++; own.region != last.region {
		t.note(RenamedAcross, now, last, own)
	}
}

func (t *tally) judgeGaps(now moment, pictures []*picture, byVessel map[int32][]shown, byReport map[api.Source]shown) {
	leftTo := map[int32]map[int]int{} // by vessel, and then by the region that withheld it
	for index, p := range pictures {
		for _, w := range p.withheld {
			_, listed := byReport[identity(w.Anchor)]
			if vessel := t.origins.ofReport(w.Anchor); !listed && vessel != truth.Clutter && byVessel[vessel] == nil {
				if leftTo[vessel] == nil {
					leftTo[vessel] = map[int]int{}
				}
				leftTo[vessel][index] = w.Owner
			}
		}
	}
	for _, vessel := range slices.Sorted(maps.Keys(leftTo)) {
		measure, passes := Disowned, []string{}
		for _, index := range slices.Sorted(maps.Keys(leftTo[vessel])) {
			owner := leftTo[vessel][index]
			if _, confirmed := leftTo[vessel][owner]; !confirmed {
				measure = Unclaimed
			}
			passes = append(passes, coast.RegionID(index)+" to "+coast.RegionID(owner))
		}
		t.note(measure, now, "vessel", vessel, "is left by", strings.Join(passes, ", "))
	}
}

func (t *tally) counts(now moment) *Counts {
	switch now.revision {
	case region.FinalRevision:
		return &t.result.Final
	case unsettled:
		return &t.result.Proposed
	}
	return &t.result.First
}

func (t *tally) note(measure Measure, now moment, where ...any) {
	t.counts(now)[measure]++
	t.result.Mistakes = append(t.result.Mistakes, Mistake{measure, (now.timeMs - t.whole.StartMs) / 1000, now.revision, strings.TrimSpace(fmt.Sprintln(where...))})
}
