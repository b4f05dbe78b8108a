package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// channel has a radar and a receiver on each side of the origin, and perhaps a border between them. It answers as a cluster's desk does.
type channel struct {
	*pair
	boats  []*boat
	lateS  [2]int // how late each side's scans come
	second int
	noise  *rand.Rand
	sent   map[int][]*api.Scan // by the second of arrival
}

// boat sails east or west.
type boat struct {
	eastM, northM, ve float64
	mmsi              uint32
	sites             []string
	label             string
	unseen            bool
	id                string // when it got its note, which is that id
}

var (
	channelSites  = []string{"radar-w", "radar-e", "ais-w", "ais-e"}
	channelRadars = channelSites[:2]
)

func sideOf(site string) int { return strings.Count(site, "-e") }

func newChannel(bordered bool) *channel {
	c := coast.Coast{Bounds: halvedCoast().Coast.Bounds}
	for _, id := range channelSites {
		kind, _, _ := strings.Cut(id, "-")
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: coast.Kind(kind), Lat: originLat, Lon: originLon - 0.1 + 0.2*float64(sideOf(id)), RangeM: 60_000})
	}
	if bordered {
		c.Borders = []coast.Border{{Lat: originLat, Lon: originLon, Runs: "north-south"}}
	}
	return &channel{pair: newPair(coast.NewLayout(c), promptly), noise: rand.New(rand.NewPCG(1, 1)), sent: map[int][]*api.Scan{}}
}

func (c *channel) runUntil(second int) {
	for ; c.second < second; c.second++ {
		for _, site := range channelSites {
			dueS := c.second + c.lateS[sideOf(site)]
			c.sent[dueS] = append(c.sent[dueS], c.scan(site))
		}
		for tenth := range 10 {
			nowMs := milliseconds(float64(c.second)) + 100*int64(tenth)
			if c.tick(nowMs); tenth == 5 {
				for _, scan := range c.sent[c.second] {
					c.apply(min(sideOf(scan.Site), len(c.sectors)-1), nowMs, sector.Record{Scan: scan})
				}
			}
		}
	}
}

func (c *channel) scan(site string) *api.Scan {
	second := float64(c.second) + 0.5
	scan, hears := &api.Scan{Site: site, TimeMs: milliseconds(second)}, !slices.Contains(channelRadars, site)
	for _, b := range c.boats {
		if b.unseen || !slices.Contains(b.sites, site) || hears && b.mmsi == 0 {
			continue
		}
		report := parseReport(fmt.Sprintf("%s,e=%f,n=%f,ve=%f,sigma=8", b.label, b.eastM+2*c.noise.NormFloat64(), b.northM+2*c.noise.NormFloat64(), b.ve), second)
		report.Ve, report.Vn, report.Cov[7], report.Cov[9] = b.ve+0.03*c.noise.NormFloat64(), 0.03*c.noise.NormFloat64(), 0.04, 0.04
		if hears {
			report.MMSI, report.Status = b.mmsi, api.Some[uint8](0)
		}
		scan.Tracks = append(scan.Tracks, report)
	}
	return scan
}

func (c *channel) act(act api.Act) {
	for index := range c.sectors {
		c.apply(index, milliseconds(float64(c.second)), sector.Record{Act: &act})
	}
}

func (p *pair) newestWatched() (newest []*sector.Cut) {
	for _, cuts := range p.cuts {
		for _, cut := range slices.Backward(cuts) {
			if cut.Watched() {
				newest = append(newest, cut)
				break
			}
		}
	}
	return newest
}

// sightings returns the tracks that have a boat's label.
func (c *channel) sightings(b *boat) (all []api.Sighting) {
	for _, cut := range c.newestWatched() {
		for _, track := range cut.LiveTracks() {
			if slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Label == b.label }) {
				seen := loggedSighting(track)
				seen.MMSI, seen.Lat, seen.Lon, seen.SeenMs, seen.Fixes = track.MMSI, track.Lat, track.Lon, cut.TimeMs, cut.Fixes(seen.Reports)
				all = append(all, seen)
			}
		}
	}
	return all
}

func (c *channel) noteAll() {
	for _, b := range c.boats {
		seen := c.sightings(b)[:1]
		b.id = seen[0].ID
		c.act(api.Act{ID: "note-" + b.id, Kind: api.PutNote, Operation: api.Operation{Text: b.id, Tracks: seen}})
	}
}

// identify gives the answer of the sector that shows an id's vessel, or else of the one that saw it last.
func (c *channel) identify(id string) (best api.Identity, note string) {
	for _, cut := range c.newestWatched() {
		memory, _ := cut.Watch()
		found, known := memory.Identify(id)
		if known && (best.ID == "" || found.Lost == nil || best.Lost != nil && found.Lost.SeenMs > best.Lost.SeenMs) {
			written, _ := memory.NoteOn(found.ID, alerts.Now)
			best, note = found, written.Text
		}
	}
	return best, note
}

// sought returns the lost vessels in a boat's lane that have not returned.
func (c *channel) sought(b *boat) (ids []string) {
	for _, l := range alerts.LastLosses(c.lostInTheEnd()) {
		if laneAt(l.Lat) == b.lane() && l.ReturnedAs == "" {
			ids = append(ids, l.ID)
		}
	}
	return ids
}

func (b *boat) lane() int { return laneAt(parseReport(fmt.Sprint("x,n=", b.northM), 0).Lat) }

// fault says what is wrong with the answers about a boat, which is shown or else vanished at some second.
func (c *channel) fault(b *boat, vanishedS int) string {
	found, note := c.identify(b.id)
	switch shown := c.sightings(b); {
	case found.ID == "":
		return "its id is unknown"
	case b.unseen && found.Lost == nil:
		return "it is not lost"
	case b.unseen && max(found.Lost.SeenMs-milliseconds(float64(vanishedS)), milliseconds(float64(vanishedS))-found.Lost.SeenMs) > 3000:
		return fmt.Sprint("it is last seen at ", (found.Lost.SeenMs-epochMs)/1000)
	case !b.unseen && len(shown) != 1:
		return fmt.Sprint("its tracks are ", len(shown))
	case !b.unseen && found.ID != shown[0].ID:
		return "its id does not lead to its track"
	case note != b.id:
		return fmt.Sprintf("its note is %q", note)
	}
	return ""
}
