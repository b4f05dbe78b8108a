package tracking

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/scene"
)

// monitorOf returns what a moment knows of the sites' alignments and independence. Two sites are taken to share an input
// until the coast file, or comparisons of their tracks, say otherwise.
func monitorOf(sites siteList, now *moment) *integrity.Monitor {
	const enoughComparisons = 8
	described := make([]integrity.Site, len(sites))
	var declared []int
	looped := make([]bool, len(sites))
	for number := range sites {
		site := &now.Sites[number]
		mast := gaussian.Point{Lat: site.Lat, Lon: geo.WrapLon(site.Lon - now.meridian())}
		described[number] = integrity.NewSite(site, mast, &now.known.site(number, site).alignment)
		if looped[number] = sites[number].lagging() > 0; site.Independent {
			declared = append(declared, number)
		}
	}
	m := integrity.NewMonitor(described)
	for a := range sites {
		first := &now.Sites[a]
		for _, peer := range now.known.site(a, first).record.Peers {
			b, second := peer.Number, &now.Sites[peer.Number]
			oneSensor := first.Kind == second.Kind && first.Lat == second.Lat && first.Lon == second.Lon
			mayFollow := looped[a] && !second.Independent || looped[b] && !first.Independent // a follower's own noise makes it look unlike the loop
			if peer.Count >= enoughComparisons && !oneSensor && !mayFollow && !now.known.likeness.Relate(int32(a), int32(b)) {
				m.SetApart(a, b)
			}
		}
	}
	for k, a := range declared {
		for _, b := range declared[:k] {
			if !now.known.likeness.Share(int32(a), int32(b)) { // or the coast file is plainly wrong
				m.SetApart(a, b)
			}
		}
	}
	return m
}

// sighting returns an estimate of a strand as it was before the audit's corrections, seen from an origin.
func (m *moment) sighting(e *estimate, t *strand, site int32, broadcast bool, v *vessel, origin *gaussian.Point) integrity.Sighting {
	d, cov := e.From(origin, e.scale).Plus(-1, e.corrected), e.claimed
	if !broadcast {
		cov = cov.Plus(1, m.echoOf(v))
	}
	return integrity.Sighting{
		Site: site, Place: e.Point, Scale: e.scale, E: d.E, N: d.N, Cov: cov.Plus(1, e.onHull),
		Named: t.report.MMSI != 0, Noisy: t.report.growthM2() > 0, Relayed: t.report.MMSI == 0 && m.Sites[site].Kind == coast.AIS,
	}
}

// alignmentAfter returns a site's alignment, with a sample of its tracks held against their sharpest witnesses.
func (m *moment) alignmentAfter(number int, vessels []vessel, s *scene.Scene, sites siteList) integrity.Alignment {
	const mostCompared, lastingS = 24, 20 // a track's error stays much the same for that long
	alignment := m.known.site(number, &m.Sites[number]).alignment
	alignment.Age(float64(m.TimeMs-m.known.timeMs)/1000, &m.Sites[number])
	sight := func(source *scene.Source) *integrity.Sighting {
		t, v := sites.strandOf(source), &vessels[source.Group]
		e := m.estimate(t, int(source.Site), source.Broadcast, v, m.TimeMs)
		return new(m.sighting(&e, t, source.Site, source.Broadcast, v, &s.Groups[source.Group].Point))
	}
	sources := s.Sites[number].Sources
	for k, compared := 0, 0; k < len(sources) && compared < mostCompared && m.isTurnOf(int64(number)); k++ {
		own := &s.Sources[sources[(k+int(m.known.seconds)*mostCompared)%len(sources)]]
		if witness := m.sharpestWitness(own, s); witness != nil {
			alignment.Compare(&m.monitor.Sites[number], sight(own), sight(witness), float64(reviewEveryS)/lastingS)
			compared++
		}
	}
	return alignment
}

func (m *moment) sharpestWitness(own *scene.Source, s *scene.Scene) (sharpest *scene.Source) {
	if own.Standing != scene.Current {
		return nil
	}
	const mostTried = 64
	members := s.Groups[own.Group].Members
	for _, i := range members[:min(len(members), mostTried)] {
		other := &s.Sources[i]
		sound := other.Standing == scene.Current && !other.Discredited && !other.Stuck
		if sound && (own.MMSI == 0 || other.MMSI == 0) && m.monitor.SitesApart(own.Site, other.Site) && (sharpest == nil || other.Area < sharpest.Area) {
			sharpest = other
		}
	}
	return sharpest
}

// verdictAt returns what the sightings vouch for, of a track that lies at some way from their origin.
func (p *painter) verdictAt(v *vessel, way gaussian.Vector) integrity.Verdict {
	for k := range p.sightings {
		p.sightings[k].E -= way.E
		p.sightings[k].N -= way.N
	}
	most := max(2, int(math.Round(v.feeds))) // a chain of relays has ends that seem unrelated
	if v.isUnconfirmed() {
		most = 1
	}
	return p.judge.Verdict(p.now.monitor, p.sightings, most)
}
