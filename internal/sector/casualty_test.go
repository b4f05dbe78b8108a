package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/marks"
	"coastpic/internal/tracking/geo"
)

// enter enters a manual track some metres from the origin, and returns its id.
func (c *channel) enter(eastM, northM float64, m api.ManualTrack) string {
	at, act := parseReport(fmt.Sprintf("x,e=%f,n=%f", eastM, northM), 0), fmt.Sprint("enter-", c.second, "-", eastM)
	m.Lat, m.Lon, m.SigmaM = at.Lat, at.Lon, 500
	c.act(api.Act{ID: act, Kind: api.PutTrack, Operation: api.Operation{Manual: &m}})
	return marks.TrackID(act)
}

func (c *channel) mergeManual(id string, host api.Sighting) {
	c.act(api.Act{ID: fmt.Sprintf("merge-%03d", c.second), Kind: api.MergeTrack, Operation: api.Operation{Manual: &api.ManualTrack{ID: id}, Tracks: []api.Sighting{host}}})
}

// listed returns the alerts of a kind, as a desk folds them.
func (c *channel) listed(kind api.AlertKind) (all []api.Alert) {
	for _, cut := range c.newestWatched() {
		memory, _ := cut.Watch()
		all = append(all, memory.LatestAlerts()...)
	}
	return slices.DeleteFunc(alerts.Folded(all), func(a api.Alert) bool { return a.Kind != kind })
}

func (c *channel) openCalls() []api.Alert {
	return slices.DeleteFunc(c.listed(api.AlertDistress), func(a api.Alert) bool { return a.EndedMs != 0 })
}

// inDistress returns such tracks of the newest live pictures, but for the remote ones.
func (c *channel) inDistress() (tracks []api.Track) {
	for _, cut := range c.newestWatched() {
		tracks = append(tracks, shownIn(cut)...)
	}
	return slices.DeleteFunc(tracks, func(t api.Track) bool { return t.Flags&api.Distress == 0 })
}

// A-1001, P-1100, H-1005, C-1000 and R-1004.
func TestOnlyAnOperatorEndsAManualDistress(t *testing.T) {
	for name, tc := range map[string]struct {
		boat     boat
		manualM  float64 // north of the boat
		bordered bool
	}{
		"a dark boat":           {boat: boat{eastM: -9000, ve: 2}},
		"a ship":                {boat: boat{eastM: -9000, ve: 6, mmsi: 235_000_001}},
		"entered far from it":   {boat: boat{eastM: -9000, ve: 2}, manualM: 4000},
		"beside a border":       {boat: boat{eastM: -700, ve: 1}, bordered: true},
		"dark, across a border": {boat: boat{eastM: -1200, ve: 20}, bordered: true},
		"that crosses a border": {boat: boat{eastM: -1200, ve: 20, mmsi: 235_000_001}, bordered: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, b := newChannel(tc.bordered), &tc.boat
			b.label, b.sites, c.boats = "casualty", channelSites, []*boat{b}
			c.runUntil(20)
			id := c.enter(b.eastM, tc.manualM, api.ManualTrack{Name: "Puffin", Distress: true})
			c.act(api.Act{ID: "class", Kind: api.PutClass, Operation: api.Operation{Identity: api.Own, Tracks: c.sightings(b)[:1]}})
			c.runUntil(22)
			c.act(api.Act{ID: "note", Kind: api.PutNote, Operation: api.Operation{Text: "two aboard", Tracks: []api.Sighting{{ID: id}}}})
			c.runUntil(25)
			c.mergeManual(id, c.sightings(b)[0])
			c.runUntil(240)
			before := c.openCalls()
			if shown := c.inDistress(); len(before) != 1 || len(shown) != 1 || shown[0].ID == id {
				t.Fatalf("after the merge the calls are %s, and in distress are %s", asJSON(before), asJSON(shown))
			}
			alertsBefore := len(c.listed(api.AlertDistress))
			if all := c.listed(api.AlertDistress); len(all) != 1 && (!tc.bordered || b.mmsi == 0) { // the next sector raises a ship's anew, with her MMSI
				t.Fatalf("the merge raised another alert: %s", asJSON(all))
			}
			b.unseen = true
			for c.second < 400 {
				c.runUntil(c.second + 1)
				if open, shown := c.openCalls(), c.inDistress(); len(open) != 1 || open[0].ID != before[0].ID || len(shown) != 1 {
					t.Fatalf("at second %d the calls are %s, and in distress are %s", c.second, asJSON(open), asJSON(shown))
				}
			}
			left, sank := c.inDistress()[0], parseReport(fmt.Sprintf("x,e=%f,ve=%f", b.eastM, b.ve), 240)
			offM := (left.Lon - sank.Lon) * geo.ScaleAt(originLat).EastM
			if left.ID != id || left.Identity != api.Own || offM < -50 || offM > 50+20*b.ve || left.Cov[0] < 160*160*b.ve*b.ve {
				t.Errorf("%.0f m from where it sank is %s", offM, asJSON(left))
			}
			if _, note := c.identify(id); note != "two aboard" || len(c.listed(api.AlertDistress)) != alertsBefore {
				t.Errorf("its note is %q, and the calls are %s", note, asJSON(c.listed(api.AlertDistress)))
			}
			if len(c.listed(api.AlertLost)) != 1 {
				t.Errorf("its losses are %s", asJSON(c.listed(api.AlertLost)))
			}
			c.act(api.Act{ID: "delete", Kind: api.RemoveTrack, Operation: api.Operation{Manual: &api.ManualTrack{ID: id}}})
			if c.runUntil(470); len(c.openCalls())+len(c.inDistress()) > 0 {
				t.Errorf("after its deletion the calls are %s", asJSON(c.openCalls()))
			}
		})
	}
}

// A-1001: a host that comes back takes its manual track again, and one that the tracker has never shown leaves it standing.
func TestAManualDistressStandsWhateverItsHostIs(t *testing.T) {
	c, b := newChannel(false), &boat{eastM: -9000, ve: 3, mmsi: 235_000_001, label: "casualty", sites: channelSites}
	c.boats = []*boat{b}
	c.runUntil(20)
	id := c.enter(b.eastM, 0, api.ManualTrack{Distress: true})
	want := func(second int, on string) {
		t.Helper()
		c.runUntil(second)
		if all, shown := c.listed(api.AlertDistress), c.inDistress(); len(all) != 1 || all[0].EndedMs != 0 || len(shown) != 1 || shown[0].ID != on {
			t.Fatalf("at second %d the calls are %s, and in distress are %s", second, asJSON(all), asJSON(shown))
		}
	}
	want(25, id)
	c.mergeManual(id, api.Sighting{ID: "R0000000", MMSI: 235_000_002, Lat: originLat + 0.5, Lon: originLon})
	want(120, id)
	c.mergeManual(id, c.sightings(b)[0])
	want(230, c.sightings(b)[0].ID)
	b.unseen = true
	want(330, id)
	b.unseen, b.label = false, "again"
	c.runUntil(360)
	want(420, c.sightings(b)[0].ID)
}

// A-1001, with E-1009: a ship that satellites have had is still shown after she sinks, as remote.
func TestAManualDistressStandsWhileItsHostIsRemote(t *testing.T) {
	for _, bordered := range []bool{false, true} {
		c, b := newChannel(bordered), &boat{eastM: -9000, ve: 1, mmsi: 235_000_001, label: "casualty", sites: channelSites}
		waters := c.layout.Coast
		waters.Sites = append(slices.Clip(waters.Sites), coast.Site{ID: "orbit", Kind: coast.Remote})
		c.pair, c.boats = newPair(coast.NewLayout(waters), promptly), []*boat{b}
		c.runUntil(20)
		for index := range c.sectors { // one of them is its home
			c.apply(index, milliseconds(20), sent("orbit", 20, fixAt(b.mmsi, b.eastM-900, 1, -900)).record)
		}
		id := c.enter(b.eastM, 0, api.ManualTrack{Distress: true})
		c.runUntil(25)
		c.mergeManual(id, c.sightings(b)[0])
		c.runUntil(100)
		b.unseen = true
		c.runUntil(400)
		var remote []api.Track
		for _, cut := range c.newestWatched() {
			for _, tile := range cut.Tiles {
				picture, _ := tile.Picture()
				remote = append(remote, picture.Tracks[len(tile.Tracks()):]...)
			}
		}
		if len(remote) != 1 || remote[0].MMSI != b.mmsi || remote[0].Flags&api.Distress == 0 {
			t.Fatalf("the remote tracks are %s", asJSON(remote))
		}
		if all, shown := c.listed(api.AlertDistress), c.inDistress(); len(all) != 1 || all[0].EndedMs != 0 || len(shown) != 1 || shown[0].ID != id {
			t.Errorf("the calls are %s, and in distress are %s", asJSON(all), asJSON(shown))
		}
	}
}

// A-1009.
func TestAManualTrackStandsInForNoVessel(t *testing.T) {
	c, b := newChannel(false), &boat{eastM: -3000, label: "boat", sites: channelRadars}
	c.boats = []*boat{b, {eastM: 3000, ve: 2, label: "other", sites: channelRadars}}
	c.runUntil(105)
	b.unseen = true
	c.runUntil(125)
	c.enter(b.eastM, 0, api.ManualTrack{Name: "last seen here"})
	if c.runUntil(160); len(c.listed(api.AlertLost)) != 1 {
		t.Errorf("the losses are %s", asJSON(c.listed(api.AlertLost)))
	}
}

// A-1012.
func TestAManualTrackThatDriftsOverABorderIsNotLost(t *testing.T) {
	c := newChannel(true)
	c.runUntil(2)
	id := c.enter(-120, 0, api.ManualTrack{Ve: 4, Distress: true})
	c.runUntil(5)
	c.act(api.Act{ID: "note", Kind: api.PutNote, Operation: api.Operation{Text: "two aboard", Tracks: []api.Sighting{{ID: id}}}})
	c.runUntil(120)
	if found, note := c.identify(id); len(c.lostInTheEnd()) > 0 || found.Lost != nil || note != "two aboard" || len(c.openCalls()) != 1 {
		t.Errorf("the lost are %s, its note is %q, and the calls are %s", asJSON(c.lostInTheEnd()), note, asJSON(c.openCalls()))
	}
}

// P-1104.
func TestAManualTracksNoteGoesToAHostBeyondABorder(t *testing.T) {
	for _, eastM := range []float64{400, 9000} {
		c, b := newChannel(true), &boat{eastM: eastM, ve: 1, label: "boat", sites: channelRadars}
		c.boats = []*boat{b}
		c.runUntil(20)
		id := c.enter(-200, 0, api.ManualTrack{})
		c.runUntil(24)
		c.act(api.Act{ID: "note", Kind: api.PutNote, Operation: api.Operation{Text: "three aboard", Tracks: []api.Sighting{{ID: id}}}})
		c.runUntil(30)
		c.mergeManual(id, c.sightings(b)[0])
		c.runUntil(65)
		if found, note := c.identify(id); found.ID != c.sightings(b)[0].ID || note != "three aboard" {
			t.Errorf("%.0f m beyond, its id leads to %+v, whose note is %q", eastM, found, note)
		}
	}
}

// E-2310.
func TestAManualDistressStandsIfItsHostSinksWhereTheNeighbourNeverHadIt(t *testing.T) {
	for _, down := range []bool{false, true} {
		for _, mmsi := range []uint32{0, 235_000_001} {
			t.Run(fmt.Sprint("down: ", down, ", MMSI ", mmsi), func(t *testing.T) {
				t.Parallel()
				c, b := newChannel(true), &boat{eastM: -1000, ve: 10, mmsi: mmsi, label: "casualty", sites: []string{"radar-w", "ais-w"}}
				c.boats = []*boat{b}
				c.runUntil(20)
				id := c.enter(b.eastM, 0, api.ManualTrack{Distress: true})
				c.runUntil(25)
				c.mergeManual(id, c.sightings(b)[0])
				if c.stalls = []stall{{1, 50, 250}}; down {
					c.outages = c.stalls
				}
				c.runUntil(115)
				b.unseen = true
				c.runUntil(330)
				open, shown := c.openCalls(), c.inDistress()
				if len(open) != 1 || len(shown) != 1 || shown[0].ID != id {
					t.Fatalf("the calls are %s, and in distress are %s", asJSON(open), asJSON(shown))
				}
				sank := parseReport(fmt.Sprintf("x,e=%f,ve=%f", b.eastM, b.ve), 115)
				if offM := (shown[0].Lon - sank.Lon) * geo.ScaleAt(originLat).EastM; offM*offM > shown[0].Cov[0] {
					t.Errorf("%.0f m from where it sank is %s", offM, asJSON(shown))
				}
			})
		}
	}
}

func TestAManualDistressIsRaisedOnceAtABorder(t *testing.T) {
	known.Bug(t, "E-2309")
	for name, b := range map[string]*boat{"its ship crosses": {eastM: -1000, ve: 10, mmsi: 235_000_001}, "it is merged across": {eastM: 3000}} {
		c := newChannel(true)
		b.label, b.sites, c.boats = "casualty", channelSites, []*boat{b}
		c.runUntil(20)
		id := c.enter(-1000, 0, api.ManualTrack{Distress: true})
		c.runUntil(25)
		c.mergeManual(id, c.sightings(b)[0])
		if c.runUntil(240); len(c.listed(api.AlertDistress)) != 1 {
			t.Errorf("when %s, the calls are %s", name, asJSON(c.listed(api.AlertDistress)))
		}
	}
}
