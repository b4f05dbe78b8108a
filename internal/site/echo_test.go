package site

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/radar"
	"coastpic/internal/known"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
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
		write := func(track *api.Track, timeMs int64) []byte { return writer.AppendPosition(nil, track, timeMs) }
		switch format {
		case "TLL":
			n.agent, kind = agentOf(Radar(sensor)), coast.Radar
			write = func(track *api.Track, timeMs int64) []byte { return radar.AppendTarget(nil, 1, track, timeMs, false) }
		case "CAT062":
			n.agent, kind = agentOf(ASTERIX(asterix.Typical)), coast.Radar
			write = func(track *api.Track, timeMs int64) []byte {
				return asterix.Blocks(asterix.Identity{}, []asterix.Update{{Track: track, TimeMs: timeMs}}, 1400)[0]
			}
		}
		layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{
			{ID: "ais", Kind: coast.AIS, Lat: 50.52, Lon: -1, RangeM: 40_000},
			{ID: "radar", Kind: coast.Radar, Lat: 50.52, Lon: -1, RangeM: 40_000},
			{ID: "neighbour", Kind: kind, Lat: sensor.Lat, Lon: sensor.Lon, RangeM: 40_000},
		}})
		n.run = offline.New(layout, offline.Options{Workers: 1, OnPicture: func(r offline.Result) error {
			for k := 0; k < len(r.Picture.Tracks) && r.Picture.Revision == 0 && format != ""; k++ {
				inbox, dueMs := pair[1-i].inbox, r.Picture.TimeMs+1000*delayS
				inbox[dueMs] = append(inbox[dueMs], write(&r.Picture.Tracks[k], r.Picture.TimeMs))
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

func TestAVagueTrackIsNoSharperForHavingPassedThroughNMEA(t *testing.T) {
	known.Bug(t, "E-760")
	const sigmaM = 400
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.48, -1
	track := &api.Track{MMSI: 235000001, State: placeAt(0, 0, 6, 0)}
	track.Cov[0], track.Cov[4] = sigmaM*sigmaM, sigmaM*sigmaM
	for a, frame := range map[*agent][]byte{
		agentOf(AIS(false)):    new(ais.Writer).AppendPosition(nil, track, placesBeganMs),
		agentOf(Radar(sensor)): radar.AppendTarget(nil, 1, track, placesBeganMs, false),
	} {
		a.hearLive(frame, placesBeganMs, true)
		if got := a.plot.reports(placesBeganMs); len(got) != 1 || got[0].Cov[0] < track.Cov[0] {
			t.Errorf("%s gives %+v", frame, got)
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
