package desk

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/scope"
	"coastpic/internal/sleep"
	"coastpic/internal/trail"
)

// ask puts a question to one sector. A caller with a scope gets only what that shows of the findings, whatever the route.
func (d *Desk) ask(r *http.Request, index int, q question) (findings, error) {
	sight := scope.Of(r.Context())
	if sight == nil {
		return d.askWhole(r, index, q)
	}
	if err := sight.Trusts(d.layout().Sectors[index].ID); err != nil {
		return findings{}, err
	}
	wider := q // or the counts and the limit would tell of what is hidden
	wider.Limit, wider.Kind, wider.Box, wider.Scoped = 0, "", nil, true
	found, err := d.askShared(r, index, wider)
	if err != nil {
		return findings{}, err
	}
	return found.within(sight, q)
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
		part.listFirst(&outstanding{memory: new(alerts.Memory), alerts: f.Alerts}, q, func(a *api.Alert) bool {
			return sight.ShowsAlert(a, f.Places) && q.covers(a.AtLatest().Lat, a.AtLatest().Lon)
		})
		for i := range part.Alerts {
			part.Alerts[i] = sight.Alert(&part.Alerts[i], f.Places)
		}
		if q.isRange() {
			part.Kinds = nil
		}
	case zones:
		part.Zones = sight.Waters
	case lostVessels:
		part.Lost = limited(q, slices.DeleteFunc(f.Lost, func(l api.LostVessel) bool { return !sight.ShowsLost(&l) }))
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

func (f findings) showsIdentity(sight *scope.Sight) bool {
	switch {
	case f.Identity == nil:
		return false
	case f.Identity.Lost != nil:
		return sight.ShowsLost(f.Identity.Lost)
	}
	return sight.Shows(&api.Track{ID: f.Identity.ID, Was: f.Identity.Was, MMSI: f.MMSI, State: f.State})
}

// sightingsWithin hides the whole of a track that was a hidden vessel's at any time.
func sightingsWithin(sight *scope.Sight, all []trail.Sighting) []trail.Sighting {
	hidden := map[string]bool{}
	for _, s := range all {
		hidden[s.ID] = hidden[s.ID] || sight.Hides(s.Class, s.MMSI, s.ID)
	}
	return slices.DeleteFunc(all, func(s trail.Sighting) bool {
		return hidden[s.ID] || !sight.Covers(s.Lat, s.Lon) || sight.Hides("", 0, slices.Concat(s.Was, s.Akin)...)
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
