// Package upgrade_test changes the rules of a sector on a simulated coast, and of a whole simulated cluster.
package upgrade_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

var (
	scenarios  = flag.String("scenarios", "small+hulls+incidents", "the coasts to try, with commas between")
	seed       = flag.Uint64("seed", 1, "the first of each coast")
	seeds      = flag.Uint64("seeds", 2, "how many")
	everyS     = flag.Int64("every", 7, "the seconds between two drops")
	cutEveryMs = flag.Int("cut-every", 4500, "the milliseconds between the moments at which an upgrade is cut short")
)

const warmS, dropsForS, followS = 60, 60, 30

// second is what a run has shown in a revision 0.
type second struct {
	tracks []api.Track
	watch  *alerts.Memory
}

// feed applies the arrivals between two times, and calls final for each final.
func feed(s *sector.Sector, arrivals []api.Arrival, fromMs, toMs int64, final func(*sector.Cut)) map[int64]second {
	shown := map[int64]second{}
	for i := range arrivals {
		a := &arrivals[i]
		if a.ReceivedMs < fromMs || a.ReceivedMs > toMs {
			continue
		}
		record := sector.Record{Scan: &a.Scan}
		if a.Act != nil {
			record = sector.Record{Act: a.Act}
		}
		for _, cut := range s.Apply(a.ReceivedMs, record).Cuts {
			if cut.Final {
				cut.Prepare()
				final(cut)
			} else if cut.Watched() {
				watch, _ := cut.Watch()
				shown[cut.TimeMs] = second{cut.LiveTracks(), watch}
			}
		}
	}
	return shown
}

// tally counts, of the ids and the alerts that the unbroken run has, what becomes of them after a drop.
type tally struct {
	ids, listed, moved, lost int
	faded                    int // ids that have not changed, but whose tracks are false, or hidden just then, or other pieces of their vessels
	tracks, extra            int // over the seconds after the drop
	astray, astrayUnbroken   int // of those, the ones with no vessel in their 99% ellipses
	alerts, missed, repeated int // of those raised after it. Most of either run's are marginal
	forgotten                int // of those raised before
}

func find(tracks []api.Track, id string) *api.Track {
	if i := slices.IndexFunc(tracks, func(t api.Track) bool { return t.ID == id }); i >= 0 {
		return &tracks[i]
	}
	return nil
}

func shareASource(a, b *api.Track) bool {
	return slices.ContainsFunc(a.Sources, func(x api.Source) bool {
		return slices.ContainsFunc(b.Sources, func(y api.Source) bool { return x.Site == y.Site && x.Label == y.Label })
	})
}

// listedIn returns the former ids that a run lists after one time, and up to another.
func listedIn(run map[int64]second, fromMs, toMs int64) map[string]bool {
	listed := map[string]bool{}
	for ms := fromMs + 1000; ms <= toMs; ms += 1000 {
		for _, t := range run[ms].tracks {
			for _, id := range t.Was {
				listed[id] = true
			}
		}
	}
	return listed
}

func (c *tally) addIDs(sea *world, want, got map[int64]second, fromMs, toMs int64) {
	listed, left := listedIn(got, fromMs, toMs), listedIn(want, fromMs, toMs)
	for ms := fromMs + 1000; ms <= toMs; ms += 1000 {
		c.tracks, c.extra = c.tracks+len(want[ms].tracks), c.extra+len(got[ms].tracks)-len(want[ms].tracks)
	}
	for _, before := range want[fromMs].tracks {
		unbroken := find(want[toMs].tracks, before.ID)
		if unbroken == nil {
			continue
		}
		switch after := find(got[toMs].tracks, before.ID); {
		case after != nil && shareASource(after, unbroken):
		case after != nil && left[before.ID]: // it is the unbroken run that has moved the id, and has said so
		case listed[before.ID]:
			c.listed++
		case !slices.ContainsFunc(before.Sources, sea.isOfAVessel), after != nil && sea.keepsASource(&before, after),
			after == nil && !slices.ContainsFunc(got[toMs].tracks, func(t api.Track) bool { return shareASource(&t, unbroken) }):
			c.faded++
		case after != nil:
			c.moved++
		default:
			c.lost++
		}
		c.ids++
	}
}

func countAstray(tracks []api.Track, vessels []truth.Vessel) (count int) {
	const chi2At99 = 9.21
	for _, t := range tracks {
		scale, ee, en, nn := geo.ScaleAt(t.Lat), t.Cov[gaussian.EE], t.Cov[gaussian.EN], t.Cov[gaussian.NN]
		if !slices.ContainsFunc(vessels, func(v truth.Vessel) bool {
			e, n := (v.Lon-t.Lon)*scale.EastM, (v.Lat-t.Lat)*scale.NorthM
			return nn*e*e-2*en*e*n+ee*n*n <= chi2At99*(ee*nn-en*en)
		}) {
			count++
		}
	}
	return count
}

func (c *tally) addAlerts(want, got map[int64]second, fromMs, toMs int64) {
	const lateMs = 10_000
	alike := func(a api.Alert) func(api.Alert) bool {
		return func(b api.Alert) bool { return a.Kind == b.Kind && slices.Equal(a.Tracks, b.Tracks) }
	}
	wanted, raised := want[toMs].watch.Alerts(alerts.Now), got[toMs].watch.Alerts(alerts.Now)
	for _, a := range wanted {
		if a.RaisedMs <= fromMs && !slices.ContainsFunc(raised, func(b api.Alert) bool { return b.ID == a.ID }) {
			c.forgotten++
		}
		if a.RaisedMs > fromMs && a.RaisedMs <= toMs-lateMs {
			if c.alerts++; !slices.ContainsFunc(raised, alike(a)) {
				c.missed++
			}
		}
	}
	for _, a := range raised {
		if a.RaisedMs <= toMs-lateMs && !slices.ContainsFunc(wanted, alike(a)) {
			c.repeated++
		}
	}
}

// world is a simulated coast, and the truth of it.
type world struct {
	layout   *coast.Layout
	arrivals []api.Arrival
	vessels  map[int64][]truth.Vessel
	origins  map[api.ReportID]int32
}

func (w *world) originOf(s api.Source) int32 {
	return w.origins[api.ReportID{Site: s.Site, Label: s.Label, TimeMs: s.TimeMs}]
}

func (w *world) isOfAVessel(s api.Source) bool { return w.originOf(s) != truth.Clutter }

// keepsASource reports whether a track still has one of its labels, and that label still follows the same vessel.
func (w *world) keepsASource(before, after *api.Track) bool {
	return slices.ContainsFunc(before.Sources, func(x api.Source) bool {
		return slices.ContainsFunc(after.Sources, func(y api.Source) bool {
			return x.Site == y.Site && x.Label == y.Label && w.isOfAVessel(x) && w.originOf(x) == w.originOf(y)
		})
	})
}

func simulated(t *testing.T, name string, seed uint64) *world {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(s, simulate.Options{Seed: seed, Endless: true})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{layout: coast.NewLayout(simulator.Coast()), vessels: map[int64][]truth.Vessel{}, origins: map[api.ReportID]int32{}}
	for range warmS + dropsForS + followS + 2 {
		step, _ := simulator.Next()
		for _, scan := range step.Truth.Scans {
			for _, origin := range scan.Origins {
				w.origins[api.ReportID{Site: scan.Site, Label: origin.Label, TimeMs: scan.TimeMs}] = origin.Vessel
			}
		}
		w.arrivals, w.vessels[step.Truth.TimeMs] = append(w.arrivals, step.Arrivals...), step.Truth.Vessels
	}
	return w
}

func TestDroppingTheCacheKeepsIDsAndAlerts(t *testing.T) {
	for name := range strings.SplitSeq(*scenarios, ",") {
		for k := range *seeds {
			t.Run(fmt.Sprintf("%s, seed %d", name, *seed+k), func(t *testing.T) { checkDrops(t, simulated(t, name, *seed+k), *everyS) })
		}
	}
}

func TestDroppingTheCacheChangesNoLaterAlert(t *testing.T) {
	known.Bug(t, "K-58")
	if c := checkDrops(t, simulated(t, "small+hulls+incidents", 1), 20); c.missed+c.repeated > 0 {
		t.Errorf("of %d alerts, %d are not raised, and %d others are", c.alerts, c.missed, c.repeated)
	}
}

func checkDrops(t *testing.T, sea *world, apartS int64) tally {
	layout, arrivals, vessels := sea.layout, sea.arrivals, sea.vessels
	firstMs := arrivals[0].ReceivedMs + 1000*warmS
	var drops []*sector.Cut
	want := feed(sector.New(layout, 0), arrivals, 0, alerts.Now, func(cut *sector.Cut) {
		if since := cut.DueMs() - firstMs; 0 <= since && since < 1000*dropsForS && cut.TimeMs/1000%apartS == 0 && cut.Resumable() {
			drops = append(drops, cut)
		}
	})
	var c tally
	for _, cut := range drops {
		s, err := sector.Open(layout, 0, cut.LastSnapshot())
		if err != nil {
			t.Fatal(err)
		}
		replayMs, _ := s.ReplayFromMs()
		fromMs := cut.TimeMs + sector.LateAfterMs
		toMs := fromMs + 1000*followS
		got := feed(s, arrivals, replayMs, toMs+999, func(*sector.Cut) {})
		c.addIDs(sea, want, got, fromMs, toMs)
		c.addAlerts(want, got, fromMs, toMs)
		for ms, shown := range got {
			c.astray += countAstray(shown.tracks, vessels[ms])
			c.astrayUnbroken += countAstray(want[ms].tracks, vessels[ms])
		}
	}
	// A marginal track may fade in one run and not in the other.
	if t.Logf("%+v", c); c.ids == 0 || c.moved+c.lost > 0 || 500*c.faded > c.ids || 40*c.listed > c.ids || c.forgotten > 0 || 100*(c.astray-c.astrayUnbroken) > c.tracks {
		t.Error("the drops lose too much")
	}
	return c
}
