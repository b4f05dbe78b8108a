package offline_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// outage is when a sector logs nothing, in milliseconds from the start. It then starts again from its last checkpoint.
type outage struct{ fromMs, untilMs int64 }

type logged struct {
	stampMs int64
	sector.Record
}

// member is a sector as its replicas run it.
type member struct {
	*sector.Sector
	log    []logged
	finals []*sector.Cut
	outbox sector.Outbox
	routes [4]sector.Route
}

// fleet is a coast's sectors, each with a log of its own. Mail takes a tenth of a second.
type fleet struct {
	layout   *coast.Layout
	members  []*member
	accepted []*api.Arrival // as if each had come at once
	latestMs int64          // the longest from a second to its final
}

func (f *fleet) apply(m *member, nowMs int64, record sector.Record) sector.Outcome {
	m.log = append(m.log, logged{nowMs, must(sector.DecodeRecord(record.Append(nil)))})
	outcome := m.follow(m.log[len(m.log)-1])
	for _, final := range outcome.Cuts {
		m.finals, f.latestMs = append(m.finals, final), max(f.latestMs, nowMs-final.TimeMs)
	}
	return outcome
}

func (m *member) follow(entry logged) sector.Outcome {
	outcome := m.Apply(entry.stampMs, entry.Record)
	m.outbox.Follow(m.Sector)
	for _, final := range outcome.Cuts {
		m.outbox.Post(final.Notice())
	}
	return outcome
}

// resume starts the member again from a final's checkpoint, and returns the finals that it then makes.
func (m *member) resume(layout *coast.Layout, index int, final *sector.Cut) (finals []*sector.Cut) {
	*m = member{Sector: must(sector.Open(layout, index, final.Snapshot())), log: m.log, finals: m.finals}
	m.FinalsOnly = true
	fromMs, _ := m.ReplayFromMs()
	for _, entry := range m.log {
		if entry.stampMs >= fromMs {
			finals = append(finals, m.follow(entry).Cuts...)
		}
	}
	return finals
}

func (f *fleet) log(nowMs int64, home int, scan *api.Scan) {
	sound, _ := sector.Screen(f.layout.Coast.Bounds, scan, new(api.Acknowledgement))
	if sound != nil && slices.Contains(f.apply(f.members[home], nowMs, sector.Record{Scan: sound}).Verdicts, api.Accepted) {
		f.accepted = append(f.accepted, &api.Arrival{ReceivedMs: scan.TimeMs, Scan: *sound})
	}
}

// serve logs a tick, the mail and the timeouts of one sector that is up.
func (f *fleet) serve(nowMs int64, to int, isUp func(int) bool) {
	m := f.members[to]
	f.apply(m, nowMs, sector.Record{})
	for from, sender := range f.members {
		if from == to || !isUp(from) {
			continue
		}
		var parcel sector.Mail
		if parcel, sender.routes[to] = sender.routes[to].Next(); !parcel.Empty() {
			f.apply(m, nowMs, sector.Record{Mail: &parcel})
		}
		sender.routes[to].Collect(&sender.outbox, nil, f.layout, to)
	}
	if timeouts := m.Wait().Timeouts(nowMs); timeouts != nil {
		f.apply(m, nowMs, sector.Record{Mail: &sector.Mail{Timeouts: timeouts}})
	}
}

// sailThrough runs a small coast of three sectors. Sites keep their scans until their homes are up.
func sailThrough(durationS int, outages [3]outage) *fleet {
	s := must(scenario.Load("borders"))
	s.DurationS, s.Strait.Vessels, s.Fleet.Vessels = durationS, 60, 15
	sim := must(simulate.New(s, simulate.Options{Seed: 5, NoTruth: true}))
	f := &fleet{layout: coast.NewLayout(sim.Coast())}
	homes, waiting := map[string]int{}, [3][]api.Arrival{}
	for index := range f.layout.Sectors {
		f.members = append(f.members, &member{Sector: sector.New(f.layout, index)})
		f.members[index].FinalsOnly = true
		for _, site := range f.layout.SitesOf(index) {
			homes[site.ID] = index
		}
	}
	for step, more := sim.Next(); more; step, more = sim.Next() {
		for _, arrival := range step.Arrivals {
			waiting[homes[arrival.Scan.Site]] = append(waiting[homes[arrival.Scan.Site]], arrival)
		}
	}
	beganMs := waiting[0][0].ReceivedMs / 1000 * 1000
	for ms := int64(-3000); ms < int64(durationS+12)*1000; ms += 100 {
		isUp := func(index int) bool { return ms < outages[index].fromMs || ms >= outages[index].untilMs }
		for index, m := range f.members {
			if ms > 0 && ms == outages[index].untilMs {
				m.resume(f.layout, index, m.finals[len(m.finals)-1])
			}
		}
		for index := range f.members {
			if !isUp(index) {
				continue
			}
			for f.serve(beganMs+ms, index, isUp); len(waiting[index]) > 0 && waiting[index][0].ReceivedMs <= beganMs+ms; waiting[index] = waiting[index][1:] {
				f.log(beganMs+ms, index, &waiting[index][0].Scan)
			}
		}
	}
	return f
}

// compare fails for each final that differs from offline fusion without saying unheard. It counts those that say so, and those of them that differ.
func (f *fleet) compare(t *testing.T) (unheard, different int) {
	t.Helper()
	want := map[[2]int64]*api.Picture{}
	run := offline.New(f.layout, offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final {
			want[[2]int64{int64(r.Region), r.Picture.TimeMs}] = r.Picture
		}
		if r.Picture.Unheard != nil {
			t.Errorf("offline, revision %d of %d lacks %v", r.Picture.Revision, r.Picture.TimeMs, r.Picture.Unheard)
		}
		return nil
	}})
	slices.SortStableFunc(f.accepted, func(a, b *api.Arrival) int { return int(a.ReceivedMs - b.ReceivedMs) })
	for _, arrival := range f.accepted {
		must(run.Feed(arrival))
	}
	must(0, run.Finish())
	compared := 0
	for _, m := range f.members {
		for _, final := range m.finals {
			for _, tile := range final.Tiles {
				got, _ := tile.Picture()
				fused := want[[2]int64{int64(tile.Region), final.TimeMs}]
				if fused == nil {
					continue
				}
				if compared++; got.Unheard != nil {
					unheard++
				}
				if asJSON(got.Tracks) == asJSON(fused.Tracks) {
					continue
				}
				if different++; got.Unheard == nil {
					t.Errorf("the final of %s at %d differs from offline fusion, and does not say unheard", got.Region, got.TimeMs)
				}
			}
		}
	}
	if compared < len(want)/2 {
		t.Errorf("only %d of %d finals were made", compared, len(want))
	}
	return unheard, different
}

func TestAnOutageOfAllTheSectorsChangesNoFinal(t *testing.T) {
	for name, outages := range map[string][3]outage{
		"three seconds":          {{20_000, 23_000}, {20_000, 23_000}, {20_000, 23_000}},
		"under two seconds":      {{20_000, 21_700}, {20_000, 21_900}, {20_000, 22_100}},
		"just after a final":     {{20_600, 30_000}, {20_600, 30_000}, {20_600, 30_000}},
		"they return one by one": {{20_000, 40_000}, {20_200, 46_700}, {20_400, 43_300}},
	} {
		t.Run(name, func(t *testing.T) {
			if unheard, _ := sailThrough(60, outages).compare(t); unheard > 0 {
				t.Errorf("%d finals say unheard", unheard)
			}
		})
	}
}

// A sector can be four seconds further on than the last of its notices that a neighbour has logged.
func TestASnapshotHasEveryNoticeThatMayNotHaveBeenDelivered(t *testing.T) {
	f := sailThrough(20, [3]outage{})
	m := f.members[0]
	final := m.finals[len(m.finals)-5]
	var outbox sector.Outbox
	var route sector.Route
	outbox.Follow(must(sector.Open(f.layout, 0, final.Snapshot())))
	route.Collect(&outbox, nil, f.layout, 1)
	parcel, _ := route.Next()
	if want := (sector.Span{AfterMs: final.TimeMs - 4000, ThroughMs: final.TimeMs}); parcel.Watermark.Notices != want || parcel.Notices[0].TimeMs != want.AfterMs+1000 {
		t.Errorf("it vouches for %+v, and has the notices from %d, where %+v are needed", parcel.Watermark.Notices, parcel.Notices[0].TimeMs, want)
	}
}

func TestEveryFinalThatAnOutageOfOneSectorChangesSaysUnheard(t *testing.T) {
	for _, one := range []outage{{20_000, 24_000}, {20_000, 35_000}, {15_000, 65_000}} {
		if unheard, different := sailThrough(80, [3]outage{1: one}).compare(t); different == 0 {
			t.Errorf("%+v changed no final, and %d say unheard", one, unheard)
		}
	}
}

func TestAFinalWaitsForADeadNeighbourOnlyUntilItsTimeout(t *testing.T) {
	if f := sailThrough(30, [3]outage{1: {20_000, 1e6}}); f.latestMs <= 10_500 || f.latestMs > 11_500 {
		t.Errorf("the latest final came %d ms after its second", f.latestMs)
	}
}

func TestACheckpointOfAFinalThatWaitedLeadsToTheSameFinals(t *testing.T) {
	f := sailThrough(45, [3]outage{{15_000, 25_000}, {15_000, 29_000}, {15_000, 50_000}})
	m := f.members[0]
	for k, final := range m.finals {
		if !slices.EqualFunc(m.resume(f.layout, 0, final), m.finals[k+1:], func(a, b *sector.Cut) bool { return a.Digest() == b.Digest() }) {
			t.Errorf("the finals differ after the checkpoint of %d", final.TimeMs)
		}
	}
}
