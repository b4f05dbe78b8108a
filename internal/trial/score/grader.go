package score

import (
	"maps"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// revisionKind says which pictures a grader takes, and which reports they could have used.
type revisionKind struct {
	name  string
	index int
	takes func(*api.Picture) bool
	// delayMs is how long after a second its revision is cut. Reports saved before then must have been used.
	delayMs func(timeMs int64) int64
}

// cutAfterMs is how much later still a report may be saved, and be used.
const cutAfterMs = 100

// RevisionBetween is the one revision in between that is scored of a second. Each has its turn, at a ninth of the cost of drawing them all.
func RevisionBetween(timeMs int64) int { return 1 + int(timeMs/1000%9) }

var (
	firstRevision = revisionKind{
		name: "revision 0", index: 0, delayMs: func(int64) int64 { return 0 },
		takes: func(p *api.Picture) bool { return p.Revision == 0 },
	}
	// Whatever is saved at all counts in the final, however long its acknowledgement took.
	finalRevision = revisionKind{
		name: "final", index: 1, delayMs: func(int64) int64 { return 3_600_000 },
		takes: func(p *api.Picture) bool { return p.Final },
	}
	revisionsBetween = revisionKind{
		name: "in between", index: 2, delayMs: func(timeMs int64) int64 { return 1000 * int64(RevisionBetween(timeMs)) },
		takes: func(p *api.Picture) bool { return p.Revision == RevisionBetween(p.TimeMs) },
	}
)

const (
	// oldestUsedMs is the age beyond which the references leave a label's last report out.
	oldestUsedMs = 15_000
	// A vessel is being reported while some report of it is this recent: by its arrival for
	// revision 0, by its own time for the final.
	recentMs = 3000
	// dueAfterMs is how long a vessel is reported before it must be shown.
	dueAfterMs = 5000
	// graceMs is how long the service has to notice a fault.
	graceMs = 20_000
	// YoungMs is how long the contract lets a new track's id change.
	YoungMs = 15_000

	falseBroadcasts = truth.Spoofing | truth.SharedMMSI
	vesselsPerBatch = 64
)

// grader scores one kind of revision, a second at a time.
type grader struct {
	scorer   *Scorer
	kind     revisionKind
	pictures map[int64]map[string]*api.Picture // by time and region
	vessels  []vessel                          // by id
	ids      map[string]*idSpan
	result   *Revision
	examples examples

	// The second in hand.
	timeMs    int64
	present   []*vessel
	tracks    []track
	oldGhosts []*label // those that are being reported
}

// idSpan is when an id was first and last shown.
type idSpan struct{ firstMs, lastMs int64 }

func newGrader(scorer *Scorer, kind revisionKind) *grader {
	return &grader{
		scorer: scorer, kind: kind, pictures: map[int64]map[string]*api.Picture{},
		ids: map[string]*idSpan{}, result: newRevision(kind.name), examples: newExamples(scorer.options.Examples),
	}
}

func (g *grader) keep(picture *api.Picture) {
	if !g.kind.takes(picture) {
		return
	}
	if g.pictures[picture.TimeMs] == nil {
		g.pictures[picture.TimeMs] = map[string]*api.Picture{}
	}
	g.pictures[picture.TimeMs][picture.Region] = picture
}

// grade goes through one second. One that does not count still moves each vessel's history on.
func (g *grader) grade(second *truth.Second, counts bool) {
	g.timeMs = second.TimeMs
	if g.kind.index == revisionsBetween.index && g.pictures[g.timeMs] == nil { // such a revision is cut only if a late report calls for it
		counts = false
	}
	g.placeVessels(second)
	g.handOutReports()
	g.collectTracks()
	inParallel(len(g.tracks), vesselsPerBatch, func(from, to int) {
		for i := from; i < to; i++ {
			g.examine(&g.tracks[i])
		}
	})
	g.handOutTracks()
	inParallel(len(g.present), vesselsPerBatch, func(from, to int) {
		var scratch workspace
		for _, v := range g.present[from:to] {
			v.advance(g.timeMs)
			if counts {
				g.estimate(v, &scratch)
			}
		}
	})
	if counts {
		g.tally()
	}
}

func (g *grader) placeVessels(second *truth.Second) {
	for _, v := range g.present {
		v.truth = nil
	}
	if count := len(second.Vessels); count > 0 {
		missing := int(second.Vessels[count-1].ID) + 1 - len(g.vessels)
		g.vessels = append(g.vessels, make([]vessel, max(0, missing))...)
	}
	g.present = g.present[:0]
	for i := range second.Vessels {
		v := &g.vessels[second.Vessels[i].ID]
		v.begin(&second.Vessels[i])
		g.present = append(g.present, v)
	}
}

// vessel returns the vessel of an id, or nil if there is none at this second.
func (g *grader) vessel(id int32) *vessel {
	if id < 0 || int(id) >= len(g.vessels) || g.vessels[id].truth == nil {
		return nil
	}
	return &g.vessels[id]
}

// handOutReports gives each vessel the newest available report of each label that it fed.
func (g *grader) handOutReports() {
	g.oldGhosts = g.oldGhosts[:0]
	for _, one := range g.scorer.sites {
		for _, l := range one.labels {
			newest := l.newest(g.timeMs, g.cutMs())
			if newest.timeMs < g.timeMs-oldestUsedMs {
				continue
			}
			r := newest.report
			if g.isOldGhost(r) && g.isRecent(newest) {
				g.oldGhosts = append(g.oldGhosts, l)
			}
			if v := g.vessel(r.vessel); v != nil {
				v.reports = append(v.reports, r)
				v.reported = v.reported || g.isRecent(newest) && !r.isHung()
			}
		}
	}
}

// cutMs and boundMs are the latest that a report can have been saved, for the picture in hand to be able to use it, and bound to.
func (g *grader) cutMs() int64   { return g.timeMs + g.kind.delayMs(g.timeMs) + cutAfterMs }
func (g *grader) boundMs() int64 { return g.timeMs + g.kind.delayMs(g.timeMs) - 1 }

func (g *grader) isRecent(e entry) bool {
	if g.kind.index == firstRevision.index {
		return e.savedMs > g.timeMs-recentMs
	}
	return e.timeMs > g.timeMs-recentMs
}

func (g *grader) collectTracks() {
	g.tracks = g.tracks[:0]
	pictures := g.pictures[g.timeMs]
	for _, region := range slices.Sorted(maps.Keys(pictures)) {
		for i := range pictures[region].Tracks {
			g.tracks = append(g.tracks, track{Track: &pictures[region].Tracks[i], region: region})
		}
	}
	maps.DeleteFunc(g.pictures, func(timeMs int64, _ map[string]*api.Picture) bool { return timeMs <= g.timeMs })
}

func (g *grader) handOutTracks() {
	for i := range g.tracks {
		t := &g.tracks[i]
		span := g.ids[t.ID]
		if span == nil {
			span = &idSpan{firstMs: g.timeMs}
			g.ids[strings.Clone(t.ID)] = span
		}
		if span.lastMs == g.timeMs {
			t.breaches = append(t.breaches, RepeatedID)
		}
		span.lastMs, t.bornMs = g.timeMs, span.firstMs
		for _, r := range t.reports {
			if r != nil {
				r.listedMs[g.kind.index] = g.timeMs
			}
		}
		if t.vessel != nil {
			t.vessel.tracks = append(t.vessel.tracks, t)
		}
	}
}
