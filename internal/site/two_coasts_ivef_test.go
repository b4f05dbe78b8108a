package site

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/ivef"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
)

// ivefCoast is a cluster with two radars, which exchanges IVEF with another.
type ivefCoast struct {
	run         *offline.Run
	agent       *agent
	neighbour   ivef.Neighbour
	numbers     map[string]int
	lastSent    map[int]ivef.Update
	sent        [][]byte
	shown       map[int64][]api.Track // by time
	lastShownMs int64
	lostMs      int64 // when it first raised that alert
}

func newIVEFCoast(rangeM float64) *ivefCoast {
	c := &ivefCoast{agent: agentOf(IVEF(ivef.Login{}, 100, 1.5)), neighbour: ivef.Neighbour{Site: "neighbour"}, numbers: map[string]int{}, lastSent: map[int]ivef.Update{}, shown: map[int64][]api.Track{}}
	at := placeAt(0, 0, 0, 0)
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{
		{ID: "radar", Kind: coast.Radar, Lat: at.Lat + 0.03, Lon: at.Lon, RangeM: rangeM},
		{ID: "other", Kind: coast.Radar, Lat: at.Lat, Lon: at.Lon - 0.05, RangeM: rangeM},
		{ID: "neighbour", Kind: coast.AIS, Lat: at.Lat - 0.03, Lon: at.Lon, RangeM: 30_000},
	}})
	c.run = offline.New(layout, offline.Options{Workers: 1, OnPicture: c.show, OnAlert: func(a api.Alert, _ *sector.Cut) error {
		if a.Kind == api.AlertLost {
			c.lostMs = cmp.Or(c.lostMs, a.RaisedMs)
		}
		return nil
	}})
	return c
}

func (c *ivefCoast) show(r offline.Result) error {
	if r.Picture.Revision != 0 {
		return nil
	}
	if len(r.Picture.Tracks) > 0 {
		c.lastShownMs = r.Picture.TimeMs
	}
	var updates []ivef.Update
	for _, track := range r.Picture.Tracks {
		if c.numbers[track.ID] = cmp.Or(c.numbers[track.ID], len(c.numbers)+1); !c.neighbour.HoldsAlone(&track) {
			updates = append(updates, ivef.Update{Track: &track, TimeMs: r.Picture.TimeMs, Number: c.numbers[track.ID]})
		}
	}
	for _, u := range updates {
		c.lastSent[u.Number] = u
	}
	for number, u := range c.lastSent { // as a feed ends a track
		if u.Last = r.Picture.TimeMs-u.TimeMs >= 3000; u.Last {
			updates = append(updates, u)
			delete(c.lastSent, number)
		}
	}
	c.neighbour.Mark(updates, r.Picture.TimeMs)
	for _, u := range updates {
		c.sent = append(c.sent, ivef.AppendUpdate(nil, u))
	}
	c.shown[r.Picture.TimeMs] = append(c.shown[r.Picture.TimeMs], r.Picture.Tracks...)
	return nil
}

func (c *ivefCoast) step(t *testing.T, nowMs int64, echoes [2][]api.Report, other *ivefCoast) {
	for _, scan := range []api.Scan{{Site: "radar", Tracks: echoes[0]}, {Site: "other", Tracks: echoes[1]}, {Site: "neighbour", Tracks: c.agent.plot.reports(nowMs)}} {
		scan.TimeMs = nowMs
		if _, err := c.run.Feed(&api.Arrival{ReceivedMs: nowMs + 20, Scan: scan}); err != nil {
			t.Fatal(err)
		}
	}
	for _, message := range other.sent {
		c.agent.hearLive(message, nowMs+300, true)
	}
	other.sent = nil
}

func TestTwoCoastsThatExchangeIVEFStayConsistentAndLoseASunkShip(t *testing.T) {
	t.Parallel()
	const sinksS, endS, speed, sigmaM = 200, 320, 6.0, 15.0
	truthAt := func(second int64) api.State { return placeAt(speed*float64(second), 0, speed, 0) }
	for name, bothSee := range map[string]bool{"one coast holds it": false, "both do": true} {
		chance := rand.New(rand.NewPCG(1, 2))
		echoes := func(second int64, sees bool) []api.Report {
			if !sees || second >= sinksS {
				return nil
			}
			state := placeAt(speed*float64(second)+sigmaM*chance.NormFloat64(), sigmaM*chance.NormFloat64(), speed+0.3*chance.NormFloat64(), 0.3*chance.NormFloat64())
			state.Cov = [10]float64{0: sigmaM * sigmaM, 4: sigmaM * sigmaM, 7: 0.25, 9: 0.25}
			return []api.Report{{Label: "1", State: state, Existence: 0.98, SeenMs: placesBeganMs + 1000*second}}
		}
		alone, first, second := newIVEFCoast(30_000), newIVEFCoast(30_000), newIVEFCoast(map[bool]float64{true: 30_000, false: 500}[bothSee])
		for s := range int64(endS) {
			nowMs, own := placesBeganMs+1000*s, [2][]api.Report{echoes(s, true), echoes(s, true)}
			alone.step(t, nowMs, own, new(ivefCoast))
			first.step(t, nowMs, own, second)
			second.step(t, nowMs, [2][]api.Report{echoes(s, bothSee), echoes(s, bothSee)}, first)
		}
		for side, c := range []*ivefCoast{first, second} {
			var squares float64
			for s := int64(20); s < sinksS; s++ {
				tracks, truth := c.shown[placesBeganMs+1000*s], truthAt(s)
				if len(tracks) != 1 || tracks[0].Witnesses > 2 || tracks[0].Flags&api.Dark == 0 {
					t.Fatalf("%s: at %d s, side %d shows %+v", name, s, side, tracks)
				}
				eastM, northM := fix.Offset(&truth, &tracks[0].State)
				squares += (eastM*eastM/tracks[0].Cov[0] + northM*northM/tracks[0].Cov[4]) / 2 / (sinksS - 20)
			}
			longerS := (c.lastShownMs - alone.lastShownMs) / 1000
			t.Logf("%s: side %d has an ANEES of %.2f, and shows the wreck %d s longer than one alone", name, side, squares, longerS)
			if hasRadars := side == 0 || bothSee; squares > 1 || longerS > 30 || hasRadars && (c.lostMs == 0 || c.lostMs > alone.lostMs) {
				t.Errorf("%s: side %d is overconfident, or slow to lose the ship: it alerts at %d for %d", name, side, c.lostMs, alone.lostMs)
			}
		}
	}
}
