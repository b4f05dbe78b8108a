package site

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
)

// withoutCourse is a message 1 that states no course. Its speed is in tenths of a knot, or 1023 for none.
func withoutCourse(at api.State, tenths int, timeMs int64) []byte {
	lon, lat := int(math.Round(at.Lon*600_000)), int(math.Round(at.Lat*600_000))
	return onAir(6, 1, 2, 0, 30, 235000001, 4, 0, 8, 0, 10, tenths, 1, 0, 28, lon, 27, lat, 12, 3600, 9, 511, 6, int(timeMs/1000%60), 25, 1)
}

func TestAShipThatStatesNoVelocityGetsThatOfItsWake(t *testing.T) {
	forSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		speed, course, everyS := oneOf(random, 0, 3, 7.7, 15), 2*math.Pi*random.Float64(), oneOf[int64](random, 2, 5, 10, 30, 60)
		tenths, turnPerS := oneOf(random, 1023, int(speed*19.44)), oneOf(random, 0, 0, 0.01)
		a, eastM, northM := agentOf(readAIS()), 0.0, 0.0
		for second := range int64(200) {
			nowMs, ve, vn := placesBeganMs+1000*second, speed*math.Sin(course), speed*math.Cos(course)
			if second%everyS == 0 {
				a.hearLive(withoutCourse(placeAt(eastM+3*random.NormFloat64(), northM+3*random.NormFloat64(), 0, 0), tenths, nowMs), nowMs, true)
			}
			for _, r := range a.plot.reports(nowMs) {
				sigmas, _ := sigmasOff(&r, placeAt(eastM, northM, ve, vn))
				wrong := math.Hypot(r.Ve-ve, r.Vn-vn)
				if sigmas > 3 || wrong > 2*math.Sqrt(r.Cov[7]+r.Cov[9]) || second > 60 && turnPerS == 0 && wrong > 2.5 {
					t.Fatalf("at %d s, a ship of %.1f, %.1f m/s that is heard every %d s is reported as %+v", second, ve, vn, everyS, r)
				}
			}
			eastM, northM, course = eastM+ve, northM+vn, course+turnPerS
		}
	})
}

func TestATablesSpeedsInTenthsAreNotTakenForKnots(t *testing.T) {
	const knots = 7.0
	for _, c := range []struct {
		heading, speed string
		rightFromS     int64
	}{{"SPEED", "70", 0}, {"SOG", "70", 60}, {"SPEED", "7", 0}, {"SPEED", "7.0", 0}} {
		a, last := agentOf(readAIS()), api.Report{}
		a.hearLive([]byte("MMSI,"+c.heading+",LON,LAT,COURSE,TIMESTAMP"), placesBeganMs, true)
		for second := range int64(150) {
			nowMs, at := placesBeganMs+1000*second, placeAt(0, knots*0.5144*float64(second), 0, 0)
			if second%60 == 0 {
				a.hearLive(fmt.Appendf(nil, "235000001,%s,%f,%f,0,%s", c.speed, at.Lon, at.Lat, time.UnixMilli(nowMs).UTC().Format(time.DateTime)), nowMs, true)
			}
			for _, last = range a.plot.reports(nowMs) {
				if sigmas, metres := sigmasOff(&last, at); sigmas > 3 && second >= c.rightFromS {
					t.Fatalf("%+v: at %d s it is %.0f m off", c, second, metres)
				}
			}
		}
		if math.Abs(last.Vn/0.5144-knots) > 0.2 || c.speed != "70" && last.Cov[9] > 2 {
			t.Errorf("%+v ends as %+v", c, last)
		}
	}
}

func TestASizeThatNoShipHasIsLeftUnstated(t *testing.T) {
	for _, c := range []struct{ shipType, bow, stern, side, lengthM, beamM int }{
		{70, 511, 511, 63, 0, 0},
		{70, 511, 20, 10, 0, 20},
		{70, 400, 88, 62, 488, 124},
		{32, 20, 511, 5, 531, 10},
		{32, 511, 511, 63, 0, 0},
		{52, 20, 511, 5, 531, 10},
		{52, 511, 511, 63, 0, 0},
	} {
		a := agentOf(readAIS())
		a.hearLive(onAir(6, 24, 2, 0, 30, 235000001, 2, 1, 8, c.shipType, 42, 0, 42, 0, 9, c.bow, 9, c.stern, 6, c.side, 6, c.side, 6, 0), placesBeganMs, true)
		a.hearLive(underWay(0, 0, 50, placesBeganMs), placesBeganMs, true)
		if lengthM, beamM := a.plot.reports(placesBeganMs)[0].Particulars.SizeM(); int(lengthM) != c.lengthM || int(beamM) != c.beamM {
			t.Errorf("%+v is %g m by %g m", c, lengthM, beamM)
		}
	}
}

func TestAStrayByteCostsASentenceNeitherItsFixNorItsTime(t *testing.T) {
	ship := string(underWay(0, 0, 50, placesBeganMs))
	stamp := strings.TrimSuffix(string(stampedAt(placesBeganMs-3_600_000, []byte(ship))), ship)
	for before, want := range map[string]int{
		"\x00": 1, "\xff\xfe": 1, "\uFEFF": 1,
		"\x00" + stamp: 0, stamp + "\x00": 0, "\x002020-01-01 00:00:00 \x00": 0, stamp[5:]: 0, strings.Repeat("\xff", len(stamp)): 0,
	} {
		for cut := range len(before + ship) {
			port := datagrams{agent: agentOf(readAIS())}
			for _, piece := range []string{(before + ship)[:cut], (before + ship)[cut:]} {
				port.take(netip.AddrPort{}, []byte(piece), placesBeganMs, func(line []byte) { port.hearLive(line, placesBeganMs, true) })
			}
			if got := len(port.plot.reports(placesBeganMs)); got != want && (cut == 0 || want == 1) {
				t.Errorf("after %q, and cut at byte %d, it gives %d reports", before, cut, got)
			}
		}
	}
}

func TestAPlatformThatBroadcastsHasItsNameAndIsNotDark(t *testing.T) {
	const name = "NORTH HEAD PLATFORM ALPHA"
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: 0, South: 49, East: 2, North: 51}, Sites: []coast.Site{
		{ID: "ais", Kind: coast.AIS, Lat: 50.1, Lon: 1, RangeM: 40_000},
	}})
	var shown []api.Track
	run := offline.New(layout, offline.Options{Workers: 1, OnPicture: func(r offline.Result) error {
		if r.Picture.TimeMs == placesBeganMs+20_000 && len(r.Picture.Tracks) > 0 {
			shown = r.Picture.Tracks
		}
		return nil
	}})
	a := agentOf(readAIS())
	a.hearLive(aidNamed(2350001, name), placesBeganMs, true)
	for nowMs := int64(placesBeganMs); nowMs < placesBeganMs+25_000; nowMs += 1000 {
		if _, err := run.Feed(&api.Arrival{ReceivedMs: nowMs + 20, Scan: api.Scan{Site: "ais", TimeMs: nowMs, Tracks: a.plot.reports(nowMs)}}); err != nil {
			t.Fatal(err)
		}
	}
	if len(shown) != 1 || shown[0].Flags&api.Dark != 0 || shown[0].MMSI != 0 || shown[0].Particulars == nil || shown[0].Particulars.Name != name {
		t.Errorf("it is shown as %+v", shown)
	}
}
