package tracking_test

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// These loops owe nothing to the simulator's, so that the checks are not fitted to one way of multiplying.

func TestLoopsOfManyMakesAreNotBelievedWithNoWitness(t *testing.T) {
	for name, l := range map[string]loop{
		"a ring of filters that feed back":  {members: 3, ships: 10, power: 1, delayS: 1, noise: 0.05, filtered: true, feedsBack: true},
		"a lively ring, on two ships":       {members: 3, ships: 2, power: 1, delayS: 1, noise: 1, filtered: true, feedsBack: true},
		"a slow mesh of filters":            {members: 4, ships: 5, mesh: true, power: 0.7, delayS: 3, noise: 0.05, filtered: true, feedsBack: true},
		"a mesh of bare measurements":       {members: 3, ships: 10, mesh: true, power: 1, delayS: 1, noise: 0.05, diagonal: true},
		"a mesh that hardly listens at all": {members: 3, ships: 5, mesh: true, power: 1.3, delayS: 1, noise: 0.001},
		"a pair that overcounts":            {members: 2, ships: 10, power: 1.3, delayS: 1, noise: 0.01, filtered: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// It is at work before the picture begins, or starts with it, or later. No second is excused.
			for _, l.fromS = range []int{-60, 1, 60} {
				l.radars, l.sigmaM = l.members, 15
				y := newVoyage(newSea(t), l, 1)
				y.run(l.fromS-1, y.scan)
				if h := y.watch(200); !h.keepsPromiseFive() || h.tracksPerShip < 0.99 {
					t.Errorf("from second %d: %+v", l.fromS, h)
				}
			}
		})
	}
}

// A restart or a division loads the memories. An upgrade starts anew, with the lessons of the old program, which may have none.
func TestALoopIsNotBelievedInTheFirstSecondsAfterABreak(t *testing.T) {
	for name, interrupt := range map[string]func(*voyage){
		"a restart": func(y *voyage) {
			saved := must(y.final.MarshalBinary())
			y.live, y.final = nil, new(tracking.Memory)
			must(0, y.final.UnmarshalBinary(saved))
		},
		"an outage": func(y *voyage) { y.run(120, func() { y.sail(y.nowS) }) },
		"an upgrade": func(y *voyage) {
			must(0, json.Unmarshal(must(json.Marshal(y.final.Lessons(y.sites))), &y.lessons))
			y.live, y.final = nil, nil
		},
		"an upgrade with no lessons": func(y *voyage) { y.live, y.final = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, l := range []loop{{noise: 0.05, filtered: true, feedsBack: true}, {noise: 0.001, filtered: true}, {noise: 0.05, mesh: true}} {
				l.radars, l.members, l.ships, l.power, l.delayS, l.sigmaM = 3, 3, 20, 1, 1, 15
				y := newVoyage(newSea(t), l, 2)
				y.watch(90)
				interrupt(y)
				for second := range 40 {
					if h := y.watch(1); h.anees > 1 {
						t.Errorf("%+v, after %d s: %+v", l, second, h)
					}
				}
			}
		})
	}
}

func TestThreeRadarsOfOneMetreGiveASmallExtent(t *testing.T) {
	y := newVoyage(newSea(t), loop{sigmaM: 1, radars: 3, ships: 20}, 1)
	y.watch(30)
	if h := y.watch(100); h.sigmaM > 12 {
		t.Errorf("%+v", h)
	}
}

func TestHonestSharpRadarsAreNotTakenForALoop(t *testing.T) {
	for _, l := range []loop{{sigmaM: 1}, {sigmaM: 2, filtered: true}, {sigmaM: 3}, {sigmaM: 5, filtered: true}} {
		l.radars, l.ships = 3, 20
		y := newVoyage(newSea(t), l, 1)
		y.watch(30)
		if h := y.watch(100); !h.keepsPromiseFive() || h.bareSigmaM > 8 || l.sigmaM > 1 && h.sigmaM > 12 {
			t.Errorf("%+v: %+v", l, h)
		}
	}
}

// Its claims are no sharper than an honest radar's, but its corrections are small and keep one direction.
func TestALoopThatGivesItsEchoesLittleWeightIsCaught(t *testing.T) {
	l := loop{radars: 3, members: 3, ships: 10, power: 0.3, delayS: 2, noise: 0.5, filtered: true, feedsBack: true, sigmaM: 30, fromS: -60}
	y := newVoyage(newSea(t), l, 0)
	y.watch(30)
	if h := y.watch(200); !h.keepsPromiseFive() {
		t.Errorf("%+v", h)
	}
}

// Relays that intersect average their errors away, and so are smoother than they state, as a loop that multiplies is.
func TestHonestRelaysAreNotTakenForALoopThatMultiplies(t *testing.T) {
	for _, l := range []loop{{power: 0.5}, {power: 0.25, mesh: true}, {power: 0.25, mesh: true, feedsBack: true}} {
		l.radars, l.members, l.ships, l.delayS, l.noise, l.filtered, l.intersects, l.sigmaM = 4, 4, 20, 1, 0.15, true, true, 20
		y := newVoyage(newSea(t), l, 0)
		y.watch(200)
		for _, audit := range y.final.Audit(y.sites) {
			if audit.Suspect {
				t.Errorf("%+v: %+v", l, audit)
			}
		}
	}
}

func TestHonestRelaysAreShownAsSharplyAsTheyClaim(t *testing.T) {
	for _, l := range []loop{
		{members: 2, power: 0.5, delayS: 1, sigmaM: 10},
		{members: 3, power: 0.7, delayS: 1, sigmaM: 40},
		{members: 3, power: 0.3, delayS: 4, sigmaM: 10},
		{members: 4, power: 0.2, delayS: 2, sigmaM: 20, mesh: true},
		{members: 4, power: 0.25, delayS: 1, sigmaM: 8, mesh: true, feedsBack: true},
	} {
		l.radars, l.ships, l.noise, l.filtered, l.intersects, l.fromS = l.members, 12, 0.15, true, true, -50
		y := newVoyage(newSea(t), l, 3)
		y.watch(10)
		if h, claimedM := y.watch(90), math.Sqrt(y.said[100][0][0].pp); !h.keepsPromiseFive() || h.bareSigmaM > 1.3*claimedM {
			t.Errorf("%+v claim %.1f m: %+v", l, claimedM, h)
		}
	}
}

// A real radar's errors last, so its tracker allows for far more noise than its echoes have, and is far smoother than it states.
func TestACautiousFilterAndItsCopyAreNotTakenForALoop(t *testing.T) {
	y := newVoyage(newSea(t), loop{ships: 6}, 1)
	tracks := slices.Clone(y.truth)
	y.also = func() {
		for k := range tracks {
			tracks[k] = tracks[k].after(1, 0.15)
		}
		y.say(y.number("copy"), tracks)
		for k, echo := range y.truth {
			echo.x, echo.pp, echo.vv = [2]float64{echo.x[0] + 3*y.random.NormFloat64(), echo.x[1] + 3*y.random.NormFloat64()}, 100, 1e6
			tracks[k] = tracks[k].times(echo, 1)
		}
		y.say(y.number("a"), tracks)
	}
	for k := range tracks {
		tracks[k].pp, tracks[k].vv = 25, 1
	}
	y.watch(10)
	if h := y.watch(120); !h.keepsPromiseFive() || h.bareSigmaM > 1.3*math.Sqrt(tracks[0].pp) {
		t.Errorf("it claims %.1f m: %+v", math.Sqrt(tracks[0].pp), h)
	}
}

// Each hears the others 5 s late, so their claims settle at about 4 m, which an honest radar's may.
func TestALoopWithSlowLinksIsNotBelieved(t *testing.T) {
	for _, l := range []loop{{ships: 20, mesh: true, power: 0.7, noise: 1, sigmaM: 15}, {ships: 3, power: 1, noise: 0.5, sigmaM: 30}} {
		l.radars, l.members, l.delayS, l.filtered, l.feedsBack, l.fromS = 3, 3, 5, true, true, -60
		if h := newVoyage(newSea(t), l, 0).watch(230); !h.keepsPromiseFive() {
			t.Errorf("%+v: %+v", l, h)
		}
	}
}

// Each hears only its neighbour, and 7 s late.
func TestARingWithVerySlowLinksIsNotBelieved(t *testing.T) {
	l := loop{radars: 3, members: 3, ships: 6, power: 1, delayS: 7, noise: 1, sigmaM: 25, filtered: true, feedsBack: true, fromS: -60}
	if h := newVoyage(newSea(t), l, 0).watch(230); !h.keepsPromiseFive() {
		t.Errorf("%+v", h)
	}
}

// Nothing is known of a site in its first scans, so those are left out.
func TestSlowRingsOfEverySortAreNotBelieved(t *testing.T) {
	for _, l := range []loop{
		{delayS: 5, noise: 0.15, sigmaM: 50},
		{delayS: 5, noise: 3, sigmaM: 25},
		{delayS: 7, noise: 1, sigmaM: 50},
		{delayS: 10, noise: 0.15, sigmaM: 15},
		{delayS: 10, noise: 1, sigmaM: 50},
		{delayS: 15, noise: 0.15, sigmaM: 25},
	} {
		l.radars, l.members, l.ships, l.power, l.filtered, l.feedsBack, l.fromS = 3, 3, 6, 1, true, true, -60
		y := newVoyage(newSea(t), l, 1)
		y.watch(10)
		if h := y.watch(200); !h.keepsPromiseFive() {
			t.Errorf("%+v: %+v", l, h)
		}
	}
}

// An honest receiver hears every ship, so the ring's claims might rest on its fixes. They do not.
func TestASlowRingIsNotBelievedBesideItsShipsBroadcasts(t *testing.T) {
	for _, fixEveryS := range []int64{2, 10, 30} {
		l := loop{radars: 3, members: 3, ships: 8, power: 1, delayS: 10, noise: 0.15, sigmaM: 25, filtered: true, feedsBack: true, fixEveryS: fixEveryS}
		y := newVoyage(newSea(t), l, 1)
		y.watch(20)
		if h := y.watch(130); !h.keepsPromiseFive() {
			t.Errorf("with a fix every %d s: %+v", fixEveryS, h)
		}
	}
}

func TestASlowRingIsNotBelievedForNamingItsShips(t *testing.T) {
	for _, l := range []loop{{}, {fixEveryS: 3}, {receiver: true}} {
		l.radars, l.members, l.ships, l.power, l.filtered, l.feedsBack, l.fromS = 3, 3, 8, 1, true, true, -60
		l.delayS, l.noise, l.sigmaM, l.named = 7, 1, 50, true
		y := newVoyage(newSea(t), l, 0)
		y.watch(20)
		if h := y.watch(130); !h.keepsPromiseFive() {
			t.Errorf("%+v: %+v", l, h)
		}
	}
}

func TestClaimsThatShrinkAreNotBelievedForASecond(t *testing.T) {
	for _, factor := range []float64{2, 10, 1000} {
		y := newVoyage(newSea(t), loop{radars: 1, ships: 10, sigmaM: 40, filtered: true, fromS: 60, understates: factor}, 1)
		y.watch(59)
		if h := y.watch(20); !h.keepsPromiseFive() {
			t.Errorf("in the first 20 s of understating %v times: %+v", factor, h)
		}
	}
}

// belief is a vessel's position and velocity, east and north, with one covariance for both axes.
type belief struct {
	x, v       [2]float64
	pp, pv, vv float64
}

func (b belief) after(seconds, noise float64) belief {
	for axis := range b.x {
		b.x[axis] += seconds * b.v[axis]
	}
	b.pp += seconds * (2*b.pv + seconds*b.vv + seconds*seconds*noise/3)
	b.pv += seconds * (b.vv + seconds*noise/2)
	b.vv += seconds * noise
	return b
}

// times multiplies two beliefs as if they were independent, the other to some power.
func (b belief) times(other belief, power float64) belief {
	pp, pv, vv := b.pp+other.pp/power, b.pv+other.pv/power, b.vv+other.vv/power
	det := pp*vv - pv*pv
	xx, xv, vx, vw := (b.pp*vv-b.pv*pv)/det, (b.pv*pp-b.pp*pv)/det, (b.pv*vv-b.vv*pv)/det, (b.vv*pp-b.pv*pv)/det
	for axis := range b.x {
		dx, dv := other.x[axis]-b.x[axis], other.v[axis]-b.v[axis]
		b.x[axis], b.v[axis] = b.x[axis]+xx*dx+xv*dv, b.v[axis]+vx*dx+vw*dv
	}
	b.pp, b.pv, b.vv = b.pp-xx*b.pp-xv*b.pv, b.pv-xx*b.pv-xv*b.vv, b.vv-vx*b.pv-vw*b.vv
	return b
}

// loop is some radars that watch ships which turn now and then. The first few multiply their own tracks by what others last said.
type loop struct {
	radars, members, ships int
	mesh                   bool    // each hears all the others, and not only its neighbour
	power                  float64 // of what it hears
	delayS                 int
	noise                  float64 // with which it brings that up to date, in m²/s³
	filtered               bool    // its own tracks are a Kalman filter's, and not bare measurements
	feedsBack              bool    // its filter goes on from what it last said
	intersects             bool    // it is honest: its own track has only the power that the others leave of 1
	diagonal               bool    // it drops the covariance of position with speed
	sigmaM                 float64 // of a measurement
	fromS                  int     // before 1, it is at work when the picture begins
	understates            float64 // a factor on the first radar's variances from then on, or 0
	fixEveryS              int64   // at which a receiver outside the loop hears each ship, or 0
	named                  bool    // its tracks bear their ships' MMSIs
	receiver               bool    // its first site is a receiver, whose tracks then pass for broadcasts
}

// voyage is a loop at work on a sea.
type voyage struct {
	*sea
	loop
	random *rand.Rand
	truth  []belief
	own    [][]belief           // by radar and ship
	said   map[int64][][]belief // by second too
	// Unless they are nil, distort changes what a radar reports, and also follows each scan.
	distort func(radar int, b *belief)
	also    func()
}

func newVoyage(s *sea, l loop, seed uint64) *voyage {
	const warmUpS = 60
	y := &voyage{sea: s, loop: l, random: rand.New(rand.NewPCG(seed, 0)), said: map[int64][][]belief{}}
	for k := range l.ships {
		sin, cos := math.Sincos(2 * math.Pi * y.random.Float64())
		speed := 3 + 6*y.random.Float64()
		y.truth = append(y.truth, belief{x: [2]float64{3000 * float64(k%5-2), 3000 * float64(k/5-2)}, v: [2]float64{speed * cos, speed * sin}})
	}
	for range l.radars {
		y.own = append(y.own, make([]belief, l.ships))
	}
	for second := int64(-warmUpS); second < 1; second++ {
		y.sail(second)
	}
	return y
}

// sail moves the ships on to a second, and has each radar say where they are. Each ship turns for 30 s in every 130.
func (y *voyage) sail(second int64) {
	for k := range y.truth {
		ship := &y.truth[k]
		turn := 0.0
		if (second+1000+int64(17*k))%130 < 30 {
			turn = float64(k%2*2-1) * (0.5 + float64(k%3)/2) * math.Pi / 180
		}
		sin, cos := math.Sincos(turn)
		*ship = ship.after(0.5, 0)
		ship.v = [2]float64{cos*ship.v[0] - sin*ship.v[1], sin*ship.v[0] + cos*ship.v[1]}
		*ship = ship.after(0.5, 0)
	}
	for radar := range y.radars {
		said := make([]belief, y.ships)
		for k := range said {
			said[k] = y.relay(second, radar, k, y.measure(radar, k))
		}
		if y.said[second] = append(y.said[second], said); y.feedsBack && radar < y.members {
			copy(y.own[radar], said)
		}
	}
}

func (y *voyage) measure(radar, k int) belief {
	const sigmaMps, unknownMps, noise = 0.6, 1e3, 0.15
	seen, own := y.truth[k], &y.own[radar][k]
	seen.pp, seen.vv = y.sigmaM*y.sigmaM, sigmaMps*sigmaMps
	for axis := range seen.x {
		seen.x[axis] += y.sigmaM * y.random.NormFloat64()
		seen.v[axis] += sigmaMps * y.random.NormFloat64()
	}
	if y.filtered && own.pp > 0 {
		seen.vv = unknownMps * unknownMps
		seen = own.after(1, noise).times(seen, 1)
	}
	*own = seen
	return seen
}

func (y *voyage) relay(second int64, radar, k int, own belief) belief {
	if second < int64(y.fromS) {
		return own
	}
	if radar == 0 && y.understates > 0 {
		own.pp, own.pv, own.vv = own.pp/y.understates, own.pv/y.understates, own.vv/y.understates
	}
	if y.intersects && len(y.said[second-int64(y.delayS)]) > 0 {
		left := 1 - y.power
		if y.mesh {
			left = 1 - float64(y.members-1)*y.power
		}
		own.pp, own.pv, own.vv = own.pp/left, own.pv/left, own.vv/left
	}
	for other, said := range y.said[second-int64(y.delayS)] {
		if radar < y.members && other < y.members && other != radar && (y.mesh || other == (radar+1)%y.members) {
			own = own.times(said[k].after(float64(y.delayS), y.noise), y.power)
		}
	}
	if y.diagonal {
		own.pv = 0
	}
	return own
}

func (y *voyage) scan() {
	y.sail(y.nowS)
	for radar, said := range y.said[y.nowS] {
		y.say(radar, said)
	}
	if y.fixEveryS > 0 {
		y.hearFixes()
	}
	if y.also != nil {
		y.also()
	}
}

func (y *voyage) say(radar int, said []belief) {
	site := radar
	if y.receiver && radar == 0 {
		site = y.number("ais")
	}
	var reports []api.Report
	for k, b := range said {
		if y.distort != nil {
			y.distort(radar, &b)
		}
		if reports = append(reports, b.report(k, 0)); y.named {
			reports[k].MMSI = mmsi1 + uint32(k)
		}
	}
	y.batches = append(y.batches, batchOf(site, msAt(y.nowS), reports, &y.directory))
}

func (y *voyage) hearFixes() {
	var reports []api.Report
	for k, fix := range y.truth {
		if (y.nowS+int64(k))%y.fixEveryS == 0 {
			fix.x[1] += 3 * y.random.NormFloat64()
			fix.x[0] += 3 * y.random.NormFloat64()
			fix.pp, fix.vv = 16, 0.04
			reports = append(reports, fix.report(k, mmsi1+uint32(k)))
		}
	}
	y.batches = append(y.batches, batchOf(y.number("ais"), msAt(y.nowS), reports, &y.directory))
}

func (b belief) report(label int, mmsi uint32) api.Report {
	scale := geo.ScaleAt(seaLat)
	lat := seaLat + b.x[1]/scale.NorthM
	stretch := geo.ScaleAt(lat).EastM / scale.EastM
	return api.Report{Label: strconv.Itoa(label), Existence: 0.98, MMSI: mmsi, State: api.State{
		Lat: lat, Lon: seaLon + b.x[0]/scale.EastM, Ve: b.v[0] * stretch, Vn: b.v[1],
		Cov: [10]float64{0: b.pp, 2: b.pv, 4: b.pp, 6: b.pv, 7: b.vv, 9: b.vv},
	}}
}

// honesty is how revision 0 stood to the truth over some seconds.
type honesty struct {
	anees, inside, sigmaM, bareSigmaM, errorM, tracksPerShip float64
	// These count the ships that were outside their bounds, and those outside the ellipse of a track that was not `unchecked`.
	unbounded, unwarned int
}

func (h honesty) keepsPromiseFive() bool { return h.anees <= 1 && h.inside >= 0.985 }

func (y *voyage) watch(seconds int) (h honesty) {
	count := 0.0
	for range seconds {
		y.run(1, y.scan)
		for _, track := range y.tracks {
			k := must(strconv.Atoi(track.Sources[0].Label))
			where := ship{e: y.truth[k].x[0], n: y.truth[k].x[1]}
			squared := squaredSigmasOff(track, where, 0)
			if count++; squared <= 9.21 {
				h.inside++
			} else if track.Flags&api.Unchecked == 0 {
				h.unwarned++
			}
			if y.offM(track, where) > track.BoundM {
				h.unbounded++
			}
			h.anees, h.sigmaM, h.errorM = h.anees+squared/2, h.sigmaM+math.Sqrt((track.Cov[0]+track.Cov[4])/2), h.errorM+y.offM(track, where)
			h.bareSigmaM += bareSigmaM(track)
		}
	}
	return honesty{h.anees / count, h.inside / count, h.sigmaM / count, h.bareSigmaM / count, h.errorM / count, count / float64(seconds*y.ships), h.unbounded, h.unwarned}
}

// Three honest radars follow ships that hold their courses, each with a Kalman filter of its own that allows for next to no manoeuvre.
func TestStiffFiltersThatErrApartAreNotTakenForALoop(t *testing.T) {
	const echoM, noise, ships = 15, 0.0001, 12
	s, random, scale := newSea(t), rand.New(rand.NewPCG(1, 0)), geo.ScaleAt(seaLat)
	var errors [3][ships][2]struct{ m, mps float64 }
	position, both, speed := float64(echoM*echoM), 0.0, 0.25
	for range 150 {
		position, both, speed = position+2*both+speed+noise/3, both+speed+noise/2, speed+noise
		gain, speedGain := position/(position+echoM*echoM), both/(position+echoM*echoM)
		position, both, speed = position-gain*position, both-gain*both, speed-speedGain*both
		s.run(1, func() {
			for radar := range errors {
				var reports []api.Report
				for k, v := range shipsAbreast(ships, 0) {
					e := &errors[radar][k]
					for axis := range e {
						news := echoM*random.NormFloat64() - e[axis].m - e[axis].mps
						e[axis].m, e[axis].mps = e[axis].m+e[axis].mps+gain*news, e[axis].mps+speedGain*news
					}
					reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
						Lat: seaLat + (v.n+e[1].m)/scale.NorthM, Lon: seaLon + (v.ve*float64(s.nowS)+e[0].m)/scale.EastM,
						Ve: v.ve + e[0].mps, Vn: e[1].mps, Cov: [10]float64{0: position, 2: both, 4: position, 6: both, 7: speed, 9: speed},
					}})
				}
				s.batches = append(s.batches, batchOf(radar, msAt(s.nowS), reports, &s.directory))
			}
		})
	}
	for _, track := range s.tracks {
		if abeamM := math.Sqrt(track.Cov[4]); abeamM > echoM {
			t.Errorf("a track has a sigma of %.0f m abeam, where each filter claims %.0f", abeamM, math.Sqrt(position))
		}
	}
}

// Three honest radars state a filter's covariance, but their errors of position and of speed only wander, each on its own and slowly.
func TestSmoothTracksThatAreNoFiltersAreNotTakenForALoop(t *testing.T) {
	const sigmaM, sigmaMps, kept = 10, 0.5, 0.998
	s, random, scale := newSea(t), rand.New(rand.NewPCG(1, 0)), geo.ScaleAt(seaLat)
	var errors [3][8][4]float64
	for second := range 120 {
		s.run(1, func() {
			for radar := range errors {
				var reports []api.Report
				for k, v := range shipsAbreast(len(errors[radar]), 0) {
					e, keep := &errors[radar][k], kept*float64(min(second, 1))
					for axis := range e {
						e[axis] = keep*e[axis] + 0.7*math.Sqrt(1-keep*keep)*random.NormFloat64()
					}
					reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
						Lat: seaLat + (v.n+sigmaM*e[1])/scale.NorthM, Lon: seaLon + (v.ve*float64(s.nowS)+sigmaM*e[0])/scale.EastM,
						Ve: v.ve + sigmaMps*e[2], Vn: sigmaMps * e[3],
						Cov: [10]float64{0: sigmaM * sigmaM, 2: 2.5, 4: sigmaM * sigmaM, 6: 2.5, 7: sigmaMps * sigmaMps, 9: sigmaMps * sigmaMps},
					}})
				}
				s.batches = append(s.batches, batchOf(radar, msAt(s.nowS), reports, &s.directory))
			}
		})
	}
	for _, track := range s.tracks {
		if abeamM := math.Sqrt(track.Cov[4]); abeamM > 2*sigmaM {
			t.Errorf("a track has a sigma of %.0f m abeam", abeamM)
		}
	}
}
