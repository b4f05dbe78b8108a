package site

import (
	"math"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/radar"
	"coastpic/internal/known"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/gaussian"
)

// neighbour is a cluster with a site that reads the other's feed.
type neighbour struct {
	run           *offline.Run
	agent         *agent
	inbox         map[int64][][]byte // by the time at which they arrive
	lostS, shownS int64
	echoes        int
	radarUntilS   int64
	heardUntilS   int64
	last          api.Track
	switchedOff   bool
}

// loseShip runs two clusters whose receivers lose a ship after 100 s. Each feeds the other in a format, unless that is "".
func loseShip(t *testing.T, format string, delayS, radarUntilS int64) *neighbour {
	return followShip(t, format, delayS, radarUntilS, [2]int64{100, 100})
}

func followShip(t *testing.T, format string, delayS, radarUntilS int64, heardUntilS [2]int64) *neighbour {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.48, -1
	var pair [2]*neighbour
	for i := range pair {
		n, kind, writer := &neighbour{agent: agentOf(AIS(false)), inbox: map[int64][][]byte{}, radarUntilS: radarUntilS, heardUntilS: heardUntilS[i]}, coast.AIS, new(ais.Writer)
		write := func(track *api.Track, timeMs int64) [][]byte { return asAIS(writer, track, timeMs) }
		switch format {
		case "TLL":
			n.agent, kind = agentOf(Radar(sensor)), coast.Radar
			write = asTLL
		case "CAT062":
			n.agent, kind = agentOf(ASTERIX(asterix.Typical)), coast.Radar
			write = asCAT062
		}
		layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{
			{ID: "ais", Kind: coast.AIS, Lat: 50.52, Lon: -1, RangeM: 40_000},
			{ID: "radar", Kind: coast.Radar, Lat: 50.52, Lon: -1, RangeM: 40_000},
			{ID: "neighbour", Kind: kind, Lat: sensor.Lat, Lon: sensor.Lon, RangeM: 40_000},
		}})
		n.run = offline.New(layout, offline.Options{Workers: 1, OnPicture: func(r offline.Result) error {
			for k := 0; k < len(r.Picture.Tracks) && r.Picture.Revision == 0 && format != ""; k++ {
				inbox, dueMs := pair[1-i].inbox, r.Picture.TimeMs+1000*delayS
				inbox[dueMs] = append(inbox[dueMs], write(&r.Picture.Tracks[k], r.Picture.TimeMs)...)
			}
			if len(r.Picture.Tracks) > 0 {
				n.shownS, n.last = max(n.shownS, (r.Picture.TimeMs-placesBeganMs)/1000), r.Picture.Tracks[0]
			}
			return nil
		}, OnAlert: func(alert api.Alert, _ *sector.Cut) error {
			n.switchedOff = n.switchedOff || alert.Kind == api.AlertAISOff
			if alert.Kind == api.AlertLost && n.lostS == 0 {
				n.lostS = (alert.RaisedMs - placesBeganMs) / 1000
			}
			return nil
		}})
		pair[i] = n
	}
	for second := range int64(400) {
		for _, n := range pair {
			n.step(t, second)
		}
	}
	for _, n := range pair {
		if err := n.run.Finish(); err != nil {
			t.Fatal(err)
		}
	}
	return pair[0]
}

func (n *neighbour) step(t *testing.T, second int64) {
	nowMs := placesBeganMs + 1000*second
	scans := []api.Scan{{Site: "ais"}, {Site: "radar"}, {Site: "neighbour", Tracks: n.agent.plot.reports(nowMs)}}
	state := placeAt(6*float64(second), 0, 6, 0)
	state.Cov[0], state.Cov[4] = 400, 400
	if n.echoes += len(scans[2].Tracks); second <= n.heardUntilS {
		scans[0].Tracks = []api.Report{{Label: "1", State: state, Existence: 0.99, MMSI: 235000001}}
	}
	if second <= n.radarUntilS {
		scans[1].Tracks = []api.Report{{Label: "1", State: state, Existence: 0.99}}
	}
	for _, scan := range scans {
		scan.TimeMs = nowMs
		if _, err := n.run.Feed(&api.Arrival{ReceivedMs: nowMs + 20, Scan: scan}); err != nil {
			t.Fatal(err)
		}
	}
	for _, frame := range n.inbox[nowMs] {
		n.agent.hearLive(frame, nowMs+300, true)
	}
}

func TestClustersThatFeedEachOtherDoNotKeepALostShipSailing(t *testing.T) {
	t.Parallel()
	alone := loseShip(t, "", 0, 100)
	if alone.lostS == 0 {
		t.Fatal("a cluster alone does not miss the ship")
	}
	for _, format := range []string{"AIS", "TLL", "CAT062"} {
		for _, delayS := range []int64{4, 12} {
			fed := loseShip(t, format, delayS, 100)
			t.Logf("%s, %d s late: lost at %d s and shown until %d s, against %d and %d alone", format, delayS, fed.lostS, fed.shownS, alone.lostS, alone.shownS)
			if fed.echoes == 0 || fed.lostS < alone.lostS-15 || fed.lostS > alone.lostS+15 || fed.shownS > 300 {
				t.Errorf("%s, %d s late, with %d reports from the neighbour: the ship is not lost in time", format, delayS, fed.echoes)
			}
		}
	}
}

func TestAReturnedFeedDoesNotBroadcastForAShipThatHasSwitchedOff(t *testing.T) {
	t.Parallel()
	alone := loseShip(t, "", 0, 400)
	for _, delayS := range []int64{3, 12} {
		fed := loseShip(t, "AIS", delayS, 400)
		if fed.echoes == 0 || fed.switchedOff != alone.switchedOff || fed.last.Flags&api.Dark == 0 || fed.last.Witnesses > 1 || fed.last.Cov[0] < 0.9*alone.last.Cov[0] {
			t.Errorf("%d s late, the ship ends as %+v, and alone as %+v. Alerted: %v, and alone %v", delayS, fed.last, alone.last, fed.switchedOff, alone.switchedOff)
		}
	}
}

// asAIS and asTLL write a track as our feed does.
func asAIS(writer *ais.Writer, track *api.Track, timeMs int64) [][]byte {
	return [][]byte{accuracy.Append(nil, accuracy.OfMMSI(track.MMSI), track, timeMs), writer.AppendPosition(nil, track, timeMs)}
}

func asTLL(track *api.Track, timeMs int64) [][]byte {
	return [][]byte{accuracy.Append(nil, accuracy.OfNumber(1), track, timeMs), radar.AppendTarget(nil, 1, track, timeMs, false)}
}

func asCAT062(track *api.Track, timeMs int64) [][]byte {
	return asterix.Blocks(asterix.Identity{}, []asterix.Update{{Track: track, TimeMs: timeMs}}, 1400)[:1]
}

// anyTrack has sigmas of 3 m to 2 km, a thin or round ellipse, and any correlation of position and velocity.
func anyTrack(random *rand.Rand) *api.Track {
	track := &api.Track{MMSI: 235000001, State: placeAt(0, 0, 5*random.NormFloat64(), 5*random.NormFloat64()), SeenMs: placesBeganMs - random.Int64N(8000)}
	track.Status = api.Some([]uint8{0, 1, 2, 6}[random.IntN(4)])
	sigmaM, sigmaMps := 3*math.Pow(700, random.Float64()), 0.1*math.Pow(50, random.Float64())
	cov, n := gaussian.Matrix{}, random.NormFloat64
	cov.AddRound(9, 0.01)
	for range 1 + random.IntN(4) {
		cov.AddOuter(0.25, &gaussian.Vector{E: sigmaM * n(), N: sigmaM * n(), U: sigmaMps * n(), V: sigmaMps * n()})
	}
	track.Cov = cov
	return track
}

func TestNoTrackIsSharperForHavingPassedThroughAFeed(t *testing.T) {
	t.Parallel()
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.48, -1
	for seed := range uint64(1000) {
		track := anyTrack(rand.New(rand.NewPCG(seed, 760)))
		for _, c := range []struct {
			name   string
			agent  *agent
			frames [][]byte
		}{
			{"AIS", agentOf(AIS(false)), asAIS(new(ais.Writer), track, placesBeganMs)},
			{"TLL", agentOf(Radar(sensor)), asTLL(track, placesBeganMs)},
			{"CAT062", agentOf(ASTERIX(asterix.Typical)), asCAT062(track, placesBeganMs)},
		} {
			for _, frame := range c.frames {
				c.agent.hearLive(frame, placesBeganMs, true)
			}
			got := c.agent.plot.reports(placesBeganMs)
			if len(got) != 1 {
				t.Fatalf("seed %d, %s: it gives %+v", seed, c.name, got)
			}
			gained := gaussian.Matrix(got[0].Cov)
			gained.AddScaled(-1, (*gaussian.Matrix)(&track.Cov))
			if !gained.PositiveDefinite() {
				t.Fatalf("seed %d, %s: %v comes back as %v", seed, c.name, track.Cov, got[0].Cov)
			}
		}
	}
}

func TestALostStatementOfAccuracyMakesNoTrackSharper(t *testing.T) {
	const sigmaM = 400
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.48, -1
	named := func(track *api.Track, timeMs int64) [][]byte { return asAIS(new(ais.Writer), track, timeMs) }
	for a, write := range map[*agent]func(*api.Track, int64) [][]byte{agentOf(AIS(false)): named, agentOf(Radar(sensor)): asTLL} {
		reports := 0
		for second := range int64(60) {
			nowMs, track := placesBeganMs+1000*second, &api.Track{MMSI: 235000001, State: placeAt(6*float64(second), 0, 6, 0)}
			track.Cov = [10]float64{gaussian.EE: sigmaM * sigmaM, gaussian.NN: sigmaM * sigmaM, gaussian.UU: 1, gaussian.VV: 1}
			frames := write(track, nowMs)
			if second%3 == 2 {
				frames = frames[1:]
			}
			for _, frame := range frames {
				a.hearLive(frame, nowMs, true)
			}
			for _, r := range a.plot.reports(nowMs) {
				if reports++; min(r.Cov[gaussian.EE], r.Cov[gaussian.NN]) < sigmaM*sigmaM {
					t.Errorf("at %d s %s has a sigma of %.0f m", second, r.Label, math.Sqrt(r.Cov[gaussian.NN]))
					break
				}
			}
		}
		if reports < 25 {
			t.Errorf("it gives %d reports", reports)
		}
	}
}

func TestANeighboursShipIsHearsayAgainAMinuteAfterItsAlarm(t *testing.T) {
	a, writer := agentOf(AIS(false)), new(ais.Writer)
	const longestGapS = 5
	reportedS := int64(0)
	for second := range int64(200) {
		nowMs, status := placesBeganMs+1000*second, uint8(0)
		if second >= 20 && second < 40 {
			status = 6
		}
		for _, frame := range asAIS(writer, &api.Track{MMSI: 235000001, Status: api.Some(status), State: placeAt(6*float64(second), 0, 6, 0)}, nowMs) {
			a.hearLive(frame, nowMs, true)
		}
		got := a.plot.reports(nowMs)
		if len(got) > 0 {
			reportedS = second
		}
		if len(got) > 1 || second-reportedS > longestGapS {
			t.Fatalf("at %d s it reports %+v", second, got)
		}
		for _, r := range got {
			if r.Status.Value != status || r.IsViaAIS() != (second < 20 || second >= 99) {
				t.Fatalf("at %d s it reports %s with the status %d", second, r.Label, r.Status.Value)
			}
		}
	}
}

func TestAShipThatANeighbourStillHearsHasNotSwitchedOff(t *testing.T) {
	t.Parallel()
	known.Bug(t, "E-796")
	if followShip(t, "AIS", 3, 400, [2]int64{100, 400}).switchedOff {
		t.Error("it raises ais_off")
	}
}
