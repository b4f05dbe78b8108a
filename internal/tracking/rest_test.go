package tracking_test

import (
	"bytes"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
)

// quietCoast is so many boats, seen by so many feeds, that most rest and their local tracks' histories stand still.
type quietCoast struct {
	*waters
	radars []*sensor
	// seen and heard are the boats that the radars and the receiver have.
	seen, heard []*boat
	forge       func(*boat, *api.Report) // changes a broadcast, unless it is nil
}

func newQuietCoast(t *testing.T, seed uint64, restless bool) *quietCoast {
	const boats, columns, settledS = 120, 12, 70
	q := &quietCoast{waters: newWaters(t, seed)}
	q.restless = restless
	for k := range boats {
		b := q.launch(1500*float64(k%columns-columns/2), 3000+1200*float64(k/columns), q.between(3, 5), 0)
		if q.seen = append(q.seen, b); k%2 == 0 {
			q.heard = append(q.heard, b.sending(mmsi1+uint32(k), 20))
		}
	}
	for k := range 4 {
		radar := newSensor()
		q.radars = append(q.radars, radar)
		q.site(coast.Radar, 6000*float64(k-2), -3000, func() []api.Report { return q.look(radar, q.seen) })
	}
	q.site(coast.AIS, 0, -1000, func() (reports []api.Report) {
		for _, b := range q.heard {
			if reports = append(reports, q.fix(b)); q.forge != nil {
				q.forge(b, &reports[len(reports)-1])
			}
		}
		return reports
	})
	q.sail(settledS + int(seed%16))
	return q
}

// forgeOf changes one boat's broadcasts, given the seconds since now.
func (q *quietCoast) forgeOf(of *boat, change func(r *api.Report, seconds float64)) {
	fromS := q.nowS
	q.forge = func(b *boat, r *api.Report) {
		if b == of {
			change(r, float64(q.nowS-fromS))
		}
	}
}

func (q *quietCoast) flags(b *boat, flags api.Flags) func() bool {
	return func() bool {
		return q.hasTrack(func(_ *boat, track *api.Track) bool { return track.Flags&flags != 0 })(b)
	}
}

func (q *quietCoast) anyFlagged(flags api.Flags) bool {
	for _, track := range q.tracks {
		if track.Flags&flags != 0 {
			return true
		}
	}
	return false
}

// Each event befalls a boat that broadcasts. It returns a test of whether the picture shows it.
var eventsOnAQuietCoast = map[string]func(q *quietCoast, b *boat) func() bool{
	"a call for help": func(q *quietCoast, b *boat) func() bool {
		b.status = api.Some[uint8](14)
		return q.flags(b, api.Distress)
	},
	"a transponder is switched off": func(q *quietCoast, b *boat) func() bool {
		q.heard = q.heard[1:]
		return q.flags(b, api.Dark)
	},
	"a new name": func(q *quietCoast, b *boat) func() bool {
		b.particulars = new(*b.particulars)
		b.particulars.Name = "TERN"
		return func() bool { return q.tracksOf(b)[0].Particulars.Name == "TERN" }
	},
	"a new heading": func(q *quietCoast, b *boat) func() bool {
		q.forgeOf(b, func(r *api.Report, _ float64) { r.HeadingDeg = api.Some(93.0) })
		return func() bool { return q.tracksOf(b)[0].HeadingDeg.Value == 93 }
	},
	"its compass fails": func(q *quietCoast, b *boat) func() bool {
		q.forgeOf(b, func(r *api.Report, _ float64) { r.HeadingDeg = api.Optional[float64]{} })
		return func() bool { return !q.tracksOf(b)[0].HeadingDeg.Given }
	},
	"the receiver is ignored": func(q *quietCoast, _ *boat) func() bool {
		q.sites[4].Ignored = true
		return func() bool {
			return !slices.ContainsFunc(q.tracks, func(t api.Track) bool { return t.Flags&api.Dark == 0 })
		}
	},
	"a broadcast leaps": func(q *quietCoast, b *boat) func() bool {
		q.forgeOf(b, func(r *api.Report, _ float64) { r.Lat += 0.004 })
		return func() bool { return q.anyFlagged(api.Disputed) }
	},
	"a broadcast creeps away": func(q *quietCoast, b *boat) func() bool {
		q.forgeOf(b, func(r *api.Report, seconds float64) { r.Lat += 2e-5 * seconds })
		return func() bool { return q.anyFlagged(api.Disputed) }
	},
	"another takes its MMSI": func(q *quietCoast, b *boat) func() bool {
		q.heard = append(q.heard, q.launch(0, 30_000, 4, 0).sending(b.mmsi, 20))
		return q.flags(b, api.MMSIConflict)
	},
	"it sinks": func(q *quietCoast, _ *boat) func() bool {
		q.seen, q.heard = q.seen[1:], q.heard[1:]
		return func() bool { return len(q.tracks) < len(q.boats) }
	},
	"a tender leaves it": func(q *quietCoast, b *boat) func() bool {
		tender := q.launch(b.E, b.N, b.U, 3)
		q.seen = append(q.seen, tender)
		return func() bool { return len(q.tracksOf(tender)) == 1 }
	},
	"a radar goes out of line": func(q *quietCoast, _ *boat) func() bool {
		q.radars[2].offset = func(b *boat) gaussian.Vector { return turned(b, 0, 0.4) }
		return func() bool { return q.final.Audit(q.sites)[2].Suspect }
	},
	"a radar hangs": func(q *quietCoast, _ *boat) func() bool {
		last := q.look(&sensor{everyS: 1, sigmaM: 15, tracks: q.radars[1].tracks}, q.seen)
		q.scans[1] = func() { q.batches = append(q.batches, batchOf(1, msAt(q.nowS), last, &q.directory)) }
		return func() bool { return q.step.HasHung(1) }
	},
}

func TestRestDelaysNoEventOnAQuietCoast(t *testing.T) {
	t.Parallel()
	const slackS, longestS = 2, 120
	for k, name := range slices.Sorted(maps.Keys(eventsOnAQuietCoast)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			secondsTo := func(restless bool) (seconds int) {
				q := newQuietCoast(t, uint64(3*k), restless)
				for shows := eventsOnAQuietCoast[name](q, q.boats[0]); seconds < longestS && !shows(); seconds++ {
					q.sail(1)
				}
				return seconds
			}
			if rested, awake := secondsTo(false), secondsTo(true); awake == 0 || awake == longestS || rested > awake+slackS {
				t.Errorf("it shows after %d s with rest, and after %d s without", rested, awake)
			}
		})
	}
}

func TestAQuietCoastRestsAndIsDrawnAsWell(t *testing.T) {
	t.Parallel()
	rested, restless := newQuietCoast(t, 1, false), newQuietCoast(t, 1, true)
	var awake float64
	var squaresM2, areas [2]float64
	const seconds = 48
	for second := range seconds {
		for k, q := range []*quietCoast{rested, restless} {
			q.boats[second].V = 3 // a sharp turn
			q.sail(1)
			for _, b := range q.boats {
				tracks := q.tracksOf(b)
				if len(tracks) != 1 || !isBounding(b, &tracks[0]) || tracks[0].SeenMs < msAt(q.nowS-2) {
					t.Fatalf("in second %d, boat %s has the tracks %+v", second, b.label, tracks)
				}
				squaresM2[k] += b.wayTo(&tracks[0]).LengthM2()
				areas[k] += math.Sqrt((*gaussian.Matrix)(&tracks[0].Cov).PositionDet())
			}
		}
		awake += rested.step.AwakeShare() / seconds
	}
	if awake > 0.4 || restless.step.AwakeShare() != 1 {
		t.Errorf("%.2f of the local tracks are awake with rest, and %.2f without", awake, restless.step.AwakeShare())
	}
	if math.Abs(squaresM2[0]/squaresM2[1]-1) > 0.03 || math.Abs(areas[0]/areas[1]-1) > 0.03 {
		t.Errorf("with rest and without, the squared errors are %.0f, and the areas %.0f", squaresM2, areas)
	}
}

func TestABoundDoesNotWidenBetweenReviews(t *testing.T) {
	t.Parallel()
	q := newQuietCoast(t, 1, false)
	q.want("a bound of under 100 m", 48, 0, q.boats, q.hasTrack(func(_ *boat, track *api.Track) bool { return track.BoundM < 100 }))
}

// Memories share the vessels that rest, and their local tracks' histories.
func TestAStepLeavesEarlierMemoriesAloneAndGoesOnAlikeFromTheirBytes(t *testing.T) {
	t.Parallel()
	q := newQuietCoast(t, 2, false)
	save := func(m *tracking.Memory) []byte {
		data, err := m.MarshalBinary()
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	for second := range 40 {
		b := q.boats[2*second]
		q.seen = append(q.seen, q.launch(b.E, b.N+60, b.U, -1)) // it draws its neighbour into the excerpt, and joins that
		live, final := q.live, q.final
		liveBytes, finalBytes := save(live), save(final)
		q.sail(1)
		if !bytes.Equal(save(live), liveBytes) || !bytes.Equal(save(final), finalBytes) {
			t.Fatalf("second %d has changed the memory before it", second)
		}
		read := new(tracking.Memory)
		if err := read.UnmarshalBinary(liveBytes); err != nil {
			t.Fatal(err)
		}
		again := tracking.Advance(read, q.final, q.second(q.nowS-1))
		if !reflect.DeepEqual(again.Tracks(), q.tracks) || !bytes.Equal(save(again.Memory()), save(q.live)) {
			t.Fatalf("second %d differs after its memory has been read back", second)
		}
	}
}

func TestBoatsInCompanyRestBetweenRounds(t *testing.T) {
	t.Parallel()
	restInCompany(newQuietCoast(t, 1, false))
}

// On these seeds it was widened, and half of its local tracks stayed awake.
func TestAnHonestReceiverDoesNotSeemToSlipAfterItsVesselsHaveRested(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 8, 9} {
		restInCompany(newQuietCoast(t, seed, false))
	}
}

func restInCompany(q *quietCoast) {
	for _, leader := range q.boats[:40] {
		for _, way := range [][2]float64{{140, 0}, {0, 140}, {140, 140}} {
			q.seen = append(q.seen, q.launch(leader.E+way[0], leader.N+way[1], leader.U, 0))
		}
	}
	q.sail(70)
	const seconds = 32
	awake := 0.0
	for range seconds {
		q.want("one track", 1, 0, q.seen, func(b *boat) bool { return len(q.tracksOf(b)) == 1 })
		awake += q.step.AwakeShare() / seconds
	}
	if awake > 0.3 {
		q.Errorf("%.2f of the local tracks are awake, where over half are of boats in company", awake)
	}
}
