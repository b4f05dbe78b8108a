package sector_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// E-1005, P-1101 and P-1106: a live namesake in another sector hid a remote vessel, and was given her class.
func TestNamesakesAreAllShownAndFlaggedAndOnlyOneHasTheClass(t *testing.T) {
	cutter := voyager{mmsi: 235000001, eastM: -10_000, untilS: 200, classedS: 15}
	stranger := voyager{mmsi: 235000001, eastM: 25_000, northM: 20_000, fromS: 25, untilS: 200}
	far := voyager{mmsi: 235000001, eastM: -3000, northM: -90_000}
	scene := offing{ships: []voyager{cutter, stranger}, deliveries: []logEntry{sent("orbit", 5, far.fix(-600))}}
	onOneSectorAndTwo(t, scene, 90, func(t *testing.T, p *pair) {
		for _, revision := range []int{0, sector.FinalRevision} {
			for _, ship := range []voyager{cutter, stranger, far} {
				if got := p.only(t, ship, 75, revision); got.Flags&api.MMSIConflict == 0 || (got.Identity == api.Own) != (ship == cutter) {
					t.Errorf("%+v is shown as %s", ship, asJSON(got))
				}
			}
		}
	})
}

// randomOffing has ships with up to two namesakes each, whose fixes come in batches, in any order, and again. A sector may be down.
func randomOffing(seed uint64) (o offing) {
	random := rand.New(rand.NewPCG(seed, 76))
	if seed%3 > 0 {
		fromS := float64(40 + random.IntN(30))
		o.outages = []stall{{int(seed % 3 / 2), fromS, fromS + float64(10+random.IntN(60))}}
	}
	for mmsi := uint32(235000001); mmsi <= 235000008; mmsi++ {
		for k, lane := range random.Perm(3)[:1+random.IntN(3)] {
			ship := voyager{mmsi: mmsi, northM: float64(lane-1)*90_000 + float64(mmsi%10)*1500, speed: float64(random.IntN(9))}
			ship.eastM = float64(4000+random.IntN(20_000)) * float64(2*random.IntN(2)-1)
			if random.IntN(2) == 0 {
				ship.fromS = 20*min(k, 1) + random.IntN(10) + 70*min(k, 1)*random.IntN(2)
				ship.untilS = []int{ship.fromS + 30 + random.IntN(30), 1000}[random.IntN(2)]
				if ship.classedS = 15 * random.IntN(2); k > 0 {
					ship.classedS = 0
				}
			}
			o.ships = append(o.ships, ship)
			for range 1 + random.IntN(3) {
				cameS, batch := float64(random.IntN(150)), []api.Report{}
				for _, age := range random.Perm(6)[:1+random.IntN(4)] {
					batch = append(batch, ship.fix(float64(-200*age)))
				}
				o.deliveries = append(o.deliveries, sent([]string{"orbit", "rival"}[random.IntN(2)], cameS, batch...))
			}
		}
	}
	return o
}

// describe says how a ship is shown at some second. Only the id of one that was never live is the same on any coast.
func (p *pair) describe(t *testing.T, ship voyager, second, revision int) string {
	var all []string
	for _, got := range ship.among(p.tracksAt(t, second, revision)) {
		id := got.ID
		for before := second - 12; before > 0 && ship.untilS > 0; before-- {
			if live := ship.among(p.tracksAt(t, before, sector.FinalRevision)); len(live) == 1 && live[0].Flags&api.Remote == 0 {
				id = fmt.Sprint("kept its id: ", live[0].ID == got.ID)
				break
			}
		}
		flags := got.Flags & (api.Remote | api.MMSIConflict)
		all = append(all, fmt.Sprintf("%s, %v, class %q, seen at %d, %.3f", id, flags.Names(), got.Identity, (got.SeenMs-epochMs)/1000, got.Lon))
	}
	return strings.Join(all, "; ")
}

func TestOneSectorAndTwoShowTheSameVesselsWithTheSameIDsAndClasses(t *testing.T) {
	t.Parallel()
	const atS = 195
	for seed := *stormyFirstSeed + 1; seed <= *stormyFirstSeed+3**stormySeeds; seed++ {
		scene := randomOffing(seed)
		one, two := scene.play(t, false, atS+12), scene.play(t, true, atS+12)
		for second := range atS {
			two.tracksAt(t, second, sector.FinalRevision)
		}
		for _, ship := range scene.ships {
			for _, revision := range []int{0, sector.FinalRevision} {
				want, got := one.describe(t, ship, atS, revision), two.describe(t, ship, atS, revision)
				if got != want || strings.Contains(got, ";") || strings.Contains(got, "false") {
					t.Errorf("seed %d, revision %d, %+v, outages %v:\none sector: %s\ntwo:        %s", seed, revision, ship, scene.outages, want, got)
				}
			}
		}
	}
}

// A-1002: when its holder had gone, a class passed to a namesake that had been shown all along.
func TestAClassDoesNotPassToANamesakeThatItsHolderCouldNotHaveBeen(t *testing.T) {
	craft := voyager{mmsi: 235000001, eastM: -10_000, untilS: 50, classedS: 15}
	for name, other := range map[string]voyager{
		"one that was there":  {mmsi: 235000001, eastM: -10_000, northM: 14_000, fromS: 25, untilS: 1000},
		"one that comes":      {mmsi: 235000001, eastM: 10_000, northM: 14_000, fromS: 100, untilS: 1000},
		"the craft, returned": {mmsi: 235000001, eastM: -10_000, northM: 14_000, fromS: 700, untilS: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			onOneSectorAndTwo(t, offing{ships: []voyager{craft, other}}, 740, func(t *testing.T, p *pair) {
				if got := p.only(t, other, 725, sector.FinalRevision); (got.Identity == api.Own) != (other.fromS == 700) {
					t.Errorf("it is shown as %s", asJSON(got))
				}
			})
		})
	}
}
