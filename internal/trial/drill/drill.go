// Package drill holds alerts against a simulation's truth: which of the things that should raise
// one did, how soon, and how many alerts were needless.
package drill

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

const spoofM = 150

// Judge collects one run. Give it each second's truth, then that second's arrivals, and the alerts as they come.
type Judge struct {
	run   truth.Run
	zones []api.Zone

	origins   map[label]int32 // the vessel that each label last followed
	sightedMs map[int32]int64 // when a report last followed each vessel
	// distressMs is when the first report in distress arrived, for each MMSI. Its label says less: a radar may
	// pin a beacon's MMSI and status on a ship that passes.
	distressMs map[uint32]int64
	mmsis      map[int32]uint32
	spoofers   map[int32]int64 // when each began
	farOff     map[int32]bool  // the spoofers that came to lie by more than a hull could explain, or share an MMSI
	moored     map[int32]bool  // as each was last
	last       truth.Second
	vesselS    float64

	passes  passes
	entries []entry
	alerts  []*alert
}

type label struct{ site, label string }

// alert is one that was raised, with the true vessels that its tracks followed then.
type alert struct {
	api.Alert
	vessels []int32
}

// NewJudge takes what is true of the whole run, and the coast's zones.
func NewJudge(run truth.Run, zones []api.Zone) *Judge {
	return &Judge{
		run: run, zones: zones, origins: map[label]int32{}, sightedMs: map[int32]int64{},
		distressMs: map[uint32]int64{}, mmsis: map[int32]uint32{}, spoofers: map[int32]int64{}, farOff: map[int32]bool{}, moored: map[int32]bool{},
	}
}

// Truth takes the next second.
func (j *Judge) Truth(second truth.Second) {
	if second.TimeMs > j.run.EndMs {
		return
	}
	for _, scan := range second.Scans {
		for _, origin := range scan.Origins {
			j.origins[label{scan.Site, origin.Label}], j.sightedMs[origin.Vessel] = origin.Vessel, second.TimeMs
		}
	}
	for _, v := range second.Vessels {
		if _, known := j.spoofers[v.ID]; !known && v.Strata&(truth.Spoofing|truth.SharedMMSI) != 0 {
			j.spoofers[v.ID] = second.TimeMs
		}
		if v.SpoofedM > spoofM || v.Strata.Has(truth.SharedMMSI) {
			j.farOff[v.ID] = true
		}
		j.moored[v.ID], j.mmsis[v.ID] = v.Strata.Has(truth.Moored), cmp.Or(v.MMSI, j.mmsis[v.ID])
	}
	j.vesselS += float64(len(second.Vessels))
	j.passes.follow(second.TimeMs, slices.DeleteFunc(slices.Clone(second.Vessels), j.unreported(second.TimeMs)))
	j.findEntries(second)
	j.last = second
}

// unreported tells the vessels of which no site knows, and for which no alert is owed.
func (j *Judge) unreported(timeMs int64) func(truth.Vessel) bool {
	const lapseMs = 30_000
	return func(v truth.Vessel) bool { return timeMs-j.sightedMs[v.ID] > lapseMs }
}

// Arrival notes when reports of distress came.
func (j *Judge) Arrival(arrival *api.Arrival) {
	const aground, beaconActive, lateMs = 6, 14, 10_000
	if arrival.ReceivedMs-arrival.Scan.TimeMs > lateMs {
		return
	}
	for i := range arrival.Scan.Tracks {
		report := &arrival.Scan.Tracks[i]
		if report.Status.Value != aground && report.Status.Value != beaconActive {
			continue
		}
		if j.distressMs[report.MMSI] == 0 {
			j.distressMs[report.MMSI] = arrival.ReceivedMs
		}
	}
}

// Alert takes one that was raised or has ended, with the live tracks of that second.
func (j *Judge) Alert(a api.Alert, tracks []api.Track) {
	if a.RaisedMs > j.run.EndMs {
		return
	}
	if a.EndedMs != 0 {
		j.alerts[slices.IndexFunc(j.alerts, func(raised *alert) bool { return raised.ID == a.ID })].EndedMs = a.EndedMs
		return
	}
	raised := &alert{Alert: a}
	for _, id := range a.Tracks {
		raised.vessels = append(raised.vessels, j.vesselsOf(id, tracks)...)
	}
	const goneM, shownM = 300, 100
	if len(raised.vessels) == 0 {
		raised.vessels = j.sunkNear(a, goneM)
	} else if a.Kind == api.AlertLost && a.Rank == api.Caution { // it is about a place, since its id may live on, on clutter or a neighbour
		raised.vessels = append(raised.vessels, j.sunkNear(a, shownM)...)
	}
	j.alerts = append(j.alerts, raised)
}

// vesselsOf returns the vessel that most of a track's sources follow, and the one whose MMSI it bears.
func (j *Judge) vesselsOf(id string, tracks []api.Track) (vessels []int32) {
	i := slices.IndexFunc(tracks, func(t api.Track) bool { return t.ID == id })
	if i < 0 {
		return nil
	}
	votes, best := map[int32]int{}, truth.Clutter
	for _, source := range tracks[i].Sources {
		vessel := j.origins[label{source.Site, source.Label}]
		if votes[vessel]++; votes[vessel] > votes[best] {
			best = vessel
		}
	}
	vessels = append(vessels, best)
	for _, v := range j.last.Vessels {
		if v.MMSI != 0 && v.MMSI == tracks[i].MMSI {
			vessels = append(vessels, v.ID)
		}
	}
	for _, incident := range j.run.Incidents { // its track may outlast it, on clutter
		if sunk := incident.Vessels[0]; incident.Kind == truth.Sinking && j.mmsis[sunk] != 0 && j.mmsis[sunk] == tracks[i].MMSI {
			vessels = append(vessels, sunk)
		}
	}
	return vessels
}

// sunkNear stands in for the sources of a track that is gone.
func (j *Judge) sunkNear(a api.Alert, withinM float64) (vessels []int32) {
	for _, incident := range j.run.Incidents {
		last := j.passes.lastKnown[incident.Vessels[0]]
		if incident.Kind == truth.Sinking && wayBetween(last, truth.Vessel{Lat: a.Lat, Lon: a.Lon}).Length() < withinM {
			vessels = append(vessels, last.ID)
		}
	}
	return vessels
}

func (a *alert) concerns(kind api.AlertKind, vessels ...int32) bool {
	return a.Kind == kind && !slices.ContainsFunc(vessels, func(v int32) bool { return !slices.Contains(a.vessels, v) })
}

// openBetween reports whether the alert was open at some time in a span.
func (a *alert) openBetween(fromMs, toMs int64) bool {
	return a.RaisedMs <= toMs && (a.EndedMs == 0 || a.EndedMs > fromMs)
}
