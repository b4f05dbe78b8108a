package desk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/kin"
	"coastpic/internal/scope"
	"coastpic/internal/sleep"
	"coastpic/internal/trail"
)

// ask puts a question to one sector. A caller with a scope gets only what that shows of the findings, whatever the route,
// but for alerts: see survey.narrowed.
func (d *Desk) ask(r *http.Request, index int, q question) (findings, error) {
	sight := scope.Of(r.Context())
	if sight == nil {
		return d.askWhole(r, index, q)
	}
	if err := cmp.Or(sight.Trusts(d.layout().Sectors[index].ID), sight.Knows(q.earliestMs())); err != nil {
		return findings{}, err
	}
	wider := q // or the counts and the limit would tell of what is hidden
	wider.Limit, wider.Kind, wider.Box, wider.Scoped = 0, "", nil, true
	found, err := d.askShared(r, index, wider)
	if err != nil {
		return findings{}, err
	}
	return found.within(sight.Knowing(found.Kin), q)
}

// earliestMs is the first time of which a question asks for tracks. Alerts and lost vessels are judged one by one.
func (q question) earliestMs() int64 {
	switch q.Topic {
	case sightings:
		return q.Trail.FromMs
	case passages:
		return q.Passages.FromMs
	}
	return q.AtMs
}

// sharedFor is how long one sector's outstanding alerts serve all the scoped consoles, each of which asks every second.
const sharedFor = 300 * time.Millisecond

type sharedAlerts struct {
	mu    sleep.Mutex
	until time.Time
	found findings
	err   error
}

func (d *Desk) askShared(r *http.Request, index int, q question) (findings, error) {
	if q.Topic != outstandingAlerts || q.AtMs != alerts.Now {
		return d.askWhole(r, index, q)
	}
	kept, _ := d.sharedAlerts.LoadOrStore(index, new(sharedAlerts))
	shared := kept.(*sharedAlerts)
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if time.Now().After(shared.until) {
		shared.found, shared.err = d.askWhole(r.WithContext(context.WithoutCancel(r.Context())), index, q)
		shared.until = time.Now().Add(sharedFor)
	}
	return shared.found, shared.err
}

func (f findings) within(sight *scope.Sight, q question) (findings, error) {
	part := findings{Heirs: f.Heirs, CompleteFromMs: f.CompleteFromMs, AsRaised: f.AsRaised}
	switch q.Topic {
	case outstandingAlerts, raisedAlerts, callersAlerts:
		// They stay whole until they are folded, and a call's copies may lie in any waters. See survey.narrowed.
		part.Places, part.Covers, part.Kin = f.Places, f.Covers, f.Kin
		if q.isRange() && sight.Knows(q.FromMs) != nil { // it still lists the calls
			part.CompleteFromMs, part.AsRaised = max(f.CompleteFromMs, sight.KnownFromMs()), false
		}
		for i := range f.Alerts {
			if a := &f.Alerts[i]; a.Caller != nil || sight.ShowsAlert(a, f.Places) {
				part.Alerts = append(part.Alerts, *a)
			}
		}
	case zones:
		part.Zones = sight.Waters
	case lostVessels:
		part.Lost = limited(q, slices.DeleteFunc(f.Lost, func(l api.LostVessel) bool { return !sight.ShowsLost(&l) || sight.Knows(l.LostMs) != nil }))
	case oneTrack:
		if f.showsIdentity(sight) {
			part.Identity = f.Identity
		}
	case sightings:
		part.Trail = f.Trail
		part.Trail.Sightings = sightingsWithin(sight, f.Trail.Sightings)
	case passages: // the search itself has kept to the sight
		if q.Passages.Sight != nil {
			part.Passages = f.Passages
		}
	default:
		return part, fmt.Errorf("nothing of the topic %q is known to be safe for a scoped token", q.Topic)
	}
	return part, nil
}

// narrowed returns what a scope shows of the survey's alerts, once they are folded.
func (s survey) narrowed(sight *scope.Sight, folded []api.Alert, q question) []api.Alert {
	places, hidden := map[string]scope.Place{}, map[string]bool{}
	all := survey{bySector: slices.Concat(s.copies, s.bySector)}
	sight = sight.Knowing(joined(all, func(f findings) []kin.Link { return f.Kin }))
	for _, f := range all.bySector {
		maps.Copy(places, f.Places)
		for i := range f.Alerts { // only one of a call's copies may name its track
			hidden[f.Alerts[i].ID] = hidden[f.Alerts[i].ID] || sight.HidesAlert(&f.Alerts[i])
		}
	}
	shown := []api.Alert{}
	for i := range folded {
		a := &folded[i]
		if hidden[a.ID] || slices.ContainsFunc(a.Folded, func(id string) bool { return hidden[id] }) || !sight.ShowsAlert(a, places) {
			continue
		}
		if part := sight.Alert(a, places); q.coversAlert(&part) {
			shown = append(shown, part)
		}
	}
	return shown
}

func (f findings) showsIdentity(sight *scope.Sight) bool {
	switch {
	case f.Identity == nil:
		return false
	case f.Identity.Lost != nil:
		return sight.ShowsLost(f.Identity.Lost) && sight.Knows(f.Identity.Lost.LostMs) == nil
	}
	return sight.At(cmp.Or(f.NowMs, alerts.Now)).Shows(&api.Track{ID: f.Identity.ID, Was: f.Identity.Was, MMSI: f.MMSI, State: f.State})
}

// sightingsWithin hides the whole of a track that was a hidden vessel's at any time.
func sightingsWithin(sight *scope.Sight, all []trail.Sighting) []trail.Sighting {
	hidden := map[string]bool{}
	for _, s := range all {
		hidden[s.ID] = hidden[s.ID] || sight.At(s.TimeMs).Hides(s.Class, s.MMSI, s.ID)
	}
	return slices.DeleteFunc(all, func(s trail.Sighting) bool {
		return hidden[s.ID] || !sight.Covers(s.Lat, s.Lon) || sight.HidesKin(slices.Concat(s.Was, s.Akin)...)
	})
}

// placesOf tells a scope where the vessels of some alerts were last measured, as far as the watch remembers them.
func (q question) placesOf(memory *alerts.Memory, listed []api.Alert) map[string]scope.Place {
	if !q.Scoped || len(listed) == 0 {
		return nil
	}
	byPresent, places := map[string][]string{}, map[string]scope.Place{}
	for i := range listed {
		for _, id := range slices.Concat(listed[i].Tracks, listed[i].AtLatest().Tracks) {
			present := memory.Register.Present(id)
			byPresent[present] = append(byPresent[present], id)
		}
	}
	memory.EachVessel(func(present string, _ uint32, fix *api.State) {
		for _, id := range byPresent[present] {
			places[id] = scope.Place{Lat: fix.Lat, Lon: fix.Lon}
		}
	})
	return places
}

// kinOf gives a scope the links of the ids in some findings. They may be of a later second than its facts, or from an older memory.
func (q question) kinOf(memory *alerts.Memory, f *findings) (links []kin.Link) {
	if !q.Scoped || len(memory.Kin.Links) == 0 {
		return nil
	}
	var ids []string
	for i := range f.Alerts {
		ids = append(append(ids, f.Alerts[i].Tracks...), f.Alerts[i].AtLatest().Tracks...)
	}
	for i := range f.Lost {
		ids = append(ids, f.Lost[i].ID)
	}
	if f.Identity != nil {
		ids = append(ids, f.Identity.ID)
	}
	for told := map[string]bool{}; len(ids) > 0; ids = ids[1:] {
		if id := ids[0]; !told[id] {
			told[id] = true
			for _, l := range memory.Kin.LinksOf(id) {
				links, ids = append(links, l), append(ids, l.Of)
			}
		}
	}
	return links
}
