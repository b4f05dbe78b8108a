package site

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/fix"
	"coastpic/internal/offline"
	"coastpic/internal/trial/realdata"
)

// linkedCoast is a cluster that sends its picture to another in CAT062.
type linkedCoast struct {
	run     *offline.Run
	agent   *agent // that reads the other's
	numbers map[string]uint16
	sent    [][]byte
	shown   map[int64][]api.Track // by time
}

func newLinkedCoast() *linkedCoast {
	c := &linkedCoast{agent: agentOf(readASTERIX()), numbers: map[string]uint16{}, shown: map[int64][]api.Track{}}
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{
		{ID: "ais", Kind: coast.AIS, Lat: 50.78, Lon: -1.1, RangeM: 60_000},
		{ID: "neighbour", Kind: coast.Radar, Lat: 50.78, Lon: -1.1, RangeM: 60_000},
	}})
	c.run = offline.New(layout, offline.Options{Workers: 1, OnPicture: func(r offline.Result) error {
		if r.Picture.Revision != 0 {
			return nil
		}
		var updates []asterix.Update
		for _, track := range r.Picture.Tracks {
			if c.numbers[track.ID] == 0 {
				c.numbers[track.ID] = uint16(len(c.numbers) + 1)
			}
			updates = append(updates, asterix.Update{Track: &track, TimeMs: r.Picture.TimeMs, Number: c.numbers[track.ID]})
		}
		c.sent = append(c.sent, asterix.Blocks(asterix.Identity{}, updates, 1400)...)
		c.shown[r.Picture.TimeMs] = append(c.shown[r.Picture.TimeMs], r.Picture.Tracks...)
		return nil
	}})
	return c
}

// step takes a scan of the coast's own receiver, and then what the other has sent.
func (c *linkedCoast) step(t *testing.T, own api.Scan, other *linkedCoast) {
	for _, scan := range []api.Scan{own, {Site: "neighbour", TimeMs: own.TimeMs, Tracks: c.agent.plot.reports(own.TimeMs)}} {
		if _, err := c.run.Feed(&api.Arrival{ReceivedMs: scan.TimeMs + 20, Scan: scan}); err != nil {
			t.Fatal(err)
		}
	}
	for _, block := range other.sent {
		c.agent.hearLive(block, own.TimeMs+300, true)
	}
	other.sent = nil
}

// linkCoasts gives one coast's scans to one that is alone, and to one that is linked both ways with a third that has no sensor.
func linkCoasts(t *testing.T, scans []api.Scan) (alone, first, second *linkedCoast) {
	alone, first, second = newLinkedCoast(), newLinkedCoast(), newLinkedCoast()
	for _, scan := range scans {
		alone.step(t, scan, new(linkedCoast))
		first.step(t, scan, second)
		second.step(t, api.Scan{Site: "ais", TimeMs: scan.TimeMs}, first)
	}
	return alone, first, second
}

func TestAShipThatOnlyAISHoldsReachesANeighbourAndComesBackNoSharper(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		speed         float64
		everyS, lastS int64
	}{{6, 10, 100}, {0, 180, 360}} {
		var lines []byte
		for second := int64(0); second <= c.lastS; second += c.everyS {
			nowMs := placesBeganMs + 1000*second
			lines = append(lines, broadcastOf(235000001, placeAt(c.speed*float64(second), 0, c.speed, 0), 5, nowMs, nowMs)...)
		}
		scans, _ := scansOf(t, readAIS(), string(lines))
		for range 900 {
			scans = append(scans, api.Scan{Site: "ais", TimeMs: scans[len(scans)-1].TimeMs + 1000})
		}
		for i := range scans {
			scans[i].Site = "ais"
		}
		alone, first, second := linkCoasts(t, scans)
		for _, scan := range scans[10:c.lastS] {
			want, back, far := alone.shown[scan.TimeMs], first.shown[scan.TimeMs], second.shown[scan.TimeMs]
			if len(want) != 1 || len(back) != 1 || len(far) != 1 {
				t.Fatalf("at %g m/s, the three coasts show %d, %d and %d tracks", c.speed, len(want), len(back), len(far))
			}
			if back[0].Witnesses != want[0].Witnesses || back[0].Cov != want[0].Cov || far[0].Cov[0] < want[0].Cov[0] || far[0].Flags&api.Dark != 0 {
				t.Fatalf("%+v reaches the neighbour as %+v, and comes back as %+v", want[0], far[0], back[0])
			}
		}
		lastShownS := func(c *linkedCoast) (last int) {
			for second, scan := range scans {
				if len(c.shown[scan.TimeMs]) > 0 {
					last = second
				}
			}
			return last
		}
		t.Logf("at %g m/s it is shown until %d s and %d s, against %d s alone", c.speed, lastShownS(first), lastShownS(second), lastShownS(alone))
		if max(lastShownS(first), lastShownS(second)) > lastShownS(alone)+120 {
			t.Errorf("at %g m/s, the coasts keep a lost ship sailing", c.speed)
		}
	}
}

func TestTheSolentReachesANeighbourInCAT062(t *testing.T) {
	t.Parallel()
	const rows, nearM = 2500, 150
	recording, err := os.ReadFile(realdata.Need(t, realdata.Solent))
	if err != nil {
		t.Fatal(err)
	}
	scans, _ := scansOf(t, readAIS(), strings.Join(strings.SplitAfterN(string(recording), "\n", rows+1)[:rows], ""))
	for i := range scans {
		scans[i].Site = "ais"
	}
	alone, first, second := linkCoasts(t, scans)
	var owed, back, far, missing int
	for _, scan := range scans {
		owed, back, far = owed+len(alone.shown[scan.TimeMs]), back+len(first.shown[scan.TimeMs]), far+len(second.shown[scan.TimeMs])
		for _, track := range alone.shown[scan.TimeMs] {
			if !slices.ContainsFunc(second.shown[scan.TimeMs], func(o api.Track) bool { return math.Hypot(fix.Offset(&track.State, &o.State)) < nearM }) {
				missing++
			}
		}
	}
	t.Logf("in %d s: %d tracks alone, %d when linked, and %d at the neighbour, which lacks %d", len(scans), owed, back, far, missing)
	if owed == 0 || 50*missing > owed || 100*far < 97*owed || 100*back > 101*owed {
		t.Error("the two coasts do not show the same vessels")
	}
}
