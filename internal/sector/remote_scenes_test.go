package sector_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

// voyager is a ship that sails east, and is in a receiver's cover for a time.
type voyager struct {
	mmsi                 uint32
	eastM, northM, speed float64 // at second 0
	fromS, untilS        int
	classedS             int // when an operator classes it own, if ever
}

func (v voyager) at(second float64) api.Report {
	r := shipAt(v.mmsi, v.eastM+v.speed*second, v.speed)
	r.Lat, r.Label = r.Lat+v.northM/geo.ScaleAt(originLat).NorthM, fmt.Sprint(v.mmsi, "@", v.northM)
	return r
}

func (v voyager) fix(second float64) api.Report {
	r := v.at(second)
	r.FixMs, r.Label = milliseconds(second), fmt.Sprint(r.Label, "/", second)
	return r
}

// among returns its tracks. Namesakes sail in lanes that lie far apart.
func (v voyager) among(tracks []api.Track) []api.Track {
	return slices.DeleteFunc(slices.Clone(tracks), func(t api.Track) bool { return t.MMSI != v.mmsi || math.Abs(t.Lat-v.at(0).Lat) > 0.05 })
}

// offing is a scene that can be played on one sector, or on two with a border through the origin. Sector 0 is the western one.
type offing struct {
	ships      []voyager
	deliveries []logEntry // of late fixes, at whole seconds
	outages    []stall    // which one sector does not have, though it loses the same scans
	cutOff     []stall    // of only the mail
	divides    bool       // the one sector, at second 30
}

func offingCoast(bordered bool) *coast.Layout {
	c := coast.Coast{Bounds: coast.Bounds{West: -3, South: 49, East: 1, North: 51}, SitesPerRegion: 1, Sites: []coast.Site{
		{ID: "west", Kind: coast.AIS, Lat: originLat, Lon: originLon - 0.3, RangeM: 120_000},
		{ID: "east", Kind: coast.AIS, Lat: originLat, Lon: originLon + 0.3, RangeM: 120_000},
		{ID: "orbit", Kind: coast.Remote},
		{ID: "rival", Kind: coast.Remote},
	}}
	if bordered {
		c.Borders = []coast.Border{{Lat: originLat, Lon: originLon, Runs: coast.NorthSouth}}
	}
	return coast.NewLayout(c)
}

func (p *pair) homeOf(site string) int {
	return slices.IndexFunc(p.sectors, func(s *sector.Sector) bool {
		return slices.ContainsFunc(s.Sites().Own(), func(own coast.Site) bool { return own.ID == site })
	})
}

func (o offing) play(t *testing.T, bordered bool, untilS int) *pair {
	p, halves := newPair(offingCoast(bordered), promptly), newPair(offingCoast(true), promptly)
	if bordered {
		p.outages, p.stalls = o.outages, slices.Concat(o.outages, o.cutOff) // its mail stays with the sender, which gives it up
	}
	post := func(entry logEntry) {
		if site := entry.record.Scan.Site; !isStalled(o.outages, halves.homeOf(site), entry.stampMs) {
			p.apply(p.homeOf(site), entry.stampMs, entry.record)
		}
	}
	for second := range untilS {
		nowMs := milliseconds(float64(second))
		if p.tick(nowMs); o.divides && second == 20 {
			p.apply(0, nowMs, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: p.layout.Sectors[0].ID}})
		}
		heard := map[bool][]api.Report{}
		for i, ship := range o.ships {
			if report := ship.at(float64(second)); ship.fromS <= second && second < ship.untilS {
				heard[report.Lon < originLon] = append(heard[report.Lon < originLon], report)
			}
			if ship.classedS == second && second > 0 {
				track := ship.among(p.tracksAt(t, second-1, 0))[0]
				seen := api.Sighting{ID: track.ID, MMSI: track.MMSI, Reports: loggedSighting(track).Reports}
				for index := range p.sectors {
					act := api.Act{ID: fmt.Sprint("class", i), Kind: api.PutClass, Operation: api.Operation{Identity: api.Own, Tracks: []api.Sighting{seen}}}
					p.apply(index, nowMs, sector.Record{Act: &act})
				}
			}
		}
		post(sent("west", float64(second), heard[true]...))
		post(sent("east", float64(second), heard[false]...))
		for _, entry := range o.deliveries {
			if entry.stampMs == nowMs {
				post(entry)
			}
		}
		for _, afterMs := range []int64{100, 300, 500, 700} {
			p.tick(nowMs + afterMs)
		}
	}
	return p
}

// tracksAt returns those of all the sectors that have a second's revision, and fails if two have one id.
func (p *pair) tracksAt(t *testing.T, second, revision int) (tracks []api.Track) {
	t.Helper()
	for _, cuts := range p.cuts {
		if slices.ContainsFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(float64(second)) && c.Revision == revision }) {
			tracks = append(tracks, tracksAt(t, cuts, float64(second), revision)...)
		}
	}
	for i := range tracks {
		if slices.ContainsFunc(tracks[:i], func(other api.Track) bool { return other.ID == tracks[i].ID }) {
			t.Errorf("revision %d of second %d shows %s twice: %s", revision, second, tracks[i].ID, asJSON(voyager{mmsi: tracks[i].MMSI, northM: (tracks[i].Lat - originLat) * geo.ScaleAt(originLat).NorthM}.among(tracks)))
		}
	}
	return tracks
}

// only returns a ship's one track.
func (p *pair) only(t *testing.T, ship voyager, second, revision int) api.Track {
	t.Helper()
	tracks := ship.among(p.tracksAt(t, second, revision))
	if len(tracks) != 1 {
		t.Fatalf("on %d sectors, revision %d of second %d shows %+v as %s", len(p.sectors), revision, second, ship, asJSON(tracks))
	}
	return tracks[0]
}

func onOneSectorAndTwo(t *testing.T, o offing, untilS int, check func(t *testing.T, p *pair)) {
	for _, bordered := range []bool{false, true} {
		t.Run(fmt.Sprint("bordered=", bordered), func(t *testing.T) { check(t, o.play(t, bordered, untilS)) })
	}
}

// E-1009, P-1108, C-1030, E-1018 and P-1103: she went back to her berth, and on two sectors took another id.
func TestAShipThatLeavesCoverStaysWhereItWasLastMeasuredAndKeepsItsID(t *testing.T) {
	ship := voyager{mmsi: 235000001, eastM: -20_000, speed: 8, untilS: 40}
	berthed := ship.fix(-3600)
	berthed.Lon, berthed.Ve, berthed.Status = originLon+0.1, 0, api.Some[uint8](5) // in the other sector
	for name, cameS := range map[string]float64{"the fix first": 1, "the fix meanwhile": 20, "the fix last": 70} {
		t.Run(name, func(t *testing.T) {
			onOneSectorAndTwo(t, offing{ships: []voyager{ship}, deliveries: []logEntry{sent("orbit", cameS, berthed)}}, 110, func(t *testing.T, p *pair) {
				live := p.only(t, ship, 39, sector.FinalRevision)
				for second := max(40, int(cameS)+1); second < 95; second++ {
					for revision, slackMs := range map[int]int64{0: sector.LateAfterMs, sector.FinalRevision: 0} {
						got := p.only(t, ship, second, revision)
						offM := (got.Lon - ship.at(float64(second)).Lon) * geo.ScaleAt(originLat).EastM
						if got.ID != live.ID || got.SeenMs < live.SeenMs-slackMs || offM*offM > 9.21*got.Cov[0] || second == 94 && got.Flags&api.Remote == 0 {
							t.Fatalf("revision %d of second %d is %.0f m off: %s, after %s", revision, second, offM, asJSON(got), asJSON(live))
						}
					}
				}
			})
		})
	}
}

func TestAShipOfWhichNoLateFixTellsIsNotShownOnceItHasLeftCover(t *testing.T) {
	ship := voyager{mmsi: 235000001, eastM: -20_000, untilS: 20}
	onOneSectorAndTwo(t, offing{ships: []voyager{ship}, deliveries: []logEntry{sent("orbit", 1, fixAt(235000002, 0, 0, -60))}}, 90, func(t *testing.T, p *pair) {
		if tracks := ship.among(p.tracksAt(t, 75, sector.FinalRevision)); len(tracks) > 0 {
			t.Errorf("it is shown as %s", asJSON(tracks))
		}
	})
}

// P-1107: the other half gave a namesake the id that the whole had given to a live ship.
func TestANamesakeThatIsHeardOfAfterADivisionHasAnIDOfItsOwn(t *testing.T) {
	live, far := voyager{mmsi: 235000001, eastM: -30_000, untilS: 200}, voyager{mmsi: 235000001, eastM: 40_000, northM: 80_000}
	p := offing{ships: []voyager{live}, deliveries: []logEntry{sent("orbit", 70, far.fix(10))}, divides: true}.play(t, false, 100)
	if len(p.sectors) != 2 {
		t.Fatal("it has not divided")
	}
	for second := 71; second < 88; second++ {
		for _, revision := range []int{0, sector.FinalRevision} {
			if p.only(t, live, second, revision).Flags&p.only(t, far, second, revision).Flags&api.MMSIConflict == 0 {
				t.Errorf("revision %d of second %d does not flag both", revision, second)
			}
		}
	}
}

// R-1000: the letter was given up, and each sector left the vessel to the other.
func TestASectorThatWasDownIsSentEveryFixThatItMissed(t *testing.T) {
	const vessels = 15_000 // which take more than one page
	var fixes []api.Report
	for k := range uint32(vessels) {
		fixes = append(fixes, fixAt(235000001+k, -5000-float64(k), 0, -60))
	}
	scene := offing{deliveries: []logEntry{sent("orbit", 5, fixAt(235000001, 5000, 0, -3600)), sent("orbit", 25, fixes...)}, outages: []stall{{0, 20, 90}}}
	p := scene.play(t, true, 130)
	if p.homeOf("orbit") != 1 {
		t.Fatal("the fixes were not sent to the other sector")
	}
	for index, want := range []int{vessels, 0} {
		count, last := 0, p.cuts[index][len(p.cuts[index])-1]
		for _, tile := range last.Tiles {
			count += tile.RemotePart().Count()
		}
		if count != want {
			t.Errorf("sector %d shows %d vessels, want %d", index, count, want)
		}
	}
	for _, cut := range p.cuts[0] {
		if cut.Final && cut.TimeMs > milliseconds(110) && len(cut.Notice().FixRequests) > 0 {
			t.Errorf("it still asks for %+v", cut.Notice().FixRequests)
		}
	}
}

// E-1001: 712 of a file's 968 fixes were refused as a crowd.
func TestHoursOfABoatsFixesAreNoCrowd(t *testing.T) {
	var fixes []api.Report
	for minute := range 960 {
		fixes = append(fixes, voyager{mmsi: 235000001}.fix(float64(-60*minute)))
	}
	entry := sent("ais", 0, append(fixes, shipAt(235000002, 0, 0))...)
	verdicts := sector.New(orbitCoast(), 0).Apply(entry.stampMs, entry.record).Verdicts
	if refused := slices.DeleteFunc(slices.Clone(verdicts), func(v api.Verdict) bool { return v == api.Accepted }); len(refused) > 0 {
		t.Errorf("%d of %d are refused", len(refused), len(verdicts))
	}
}

// E-1014: each reading of a file was another point of the trail, and another emergency.
func TestAFixThatComesAgainIsNoNewsAndNoCall(t *testing.T) {
	aground := fixAt(235000001, 0, 0, -3600)
	aground.Status = api.Some[uint8](6)
	moved := aground
	moved.Lon += 0.005
	once := replay(sector.New(orbitCoast(), 0), ticking(40, sent("orbit", 1, aground)), 0)
	again := replay(sector.New(orbitCoast(), 0), ticking(40, sent("orbit", 1, aground), sent("orbit", 9, aground), sent("orbit", 15, moved)), 0)
	told := func(cuts []*sector.Cut) (all []string) {
		for _, cut := range slices.DeleteFunc(slices.Clone(cuts), func(c *sector.Cut) bool { return !c.Eager() }) {
			if all = append(all, cut.Digest(), asJSON(cut.Arrivals())); cut.Watched() {
				_, changed := cut.Watch()
				all = append(all, asJSON(changed))
			}
		}
		return all
	}
	for i, want := range told(once) {
		if got := told(again)[i]; got != want {
			t.Fatalf("with the copies: %s\nwithout: %s", got, want)
		}
	}
}

// Ships cross the border while they go into cover and out of it, and late fixes of them come all the while.
func TestAVesselThatHasALateFixIsShownOnceAsItCrossesABorderInAndOutOfCover(t *testing.T) {
	t.Parallel()
	for seed := *stormyFirstSeed; seed < *stormyFirstSeed+*stormySeeds; seed++ {
		random := rand.New(rand.NewPCG(seed, 77))
		var scene offing
		var ships []voyager
		for k := range uint32(20) {
			ship := voyager{mmsi: 235000001 + k, northM: 3000 * float64(k), eastM: -float64(random.IntN(3000)), speed: float64(4 + random.IntN(12))}
			ships, scene.deliveries = append(ships, ship), append(scene.deliveries, sent("orbit", 1, ship.fix(-float64(random.IntN(3000)))))
			for ship.fromS = random.IntN(100); ship.fromS < 300; ship.fromS = ship.untilS + 5 + random.IntN(100) {
				ship.untilS = ship.fromS + 5 + random.IntN(60)
				cameS := float64(ship.untilS + random.IntN(60))
				scene.ships = append(scene.ships, ship)
				scene.deliveries = append(scene.deliveries, sent("rival", cameS, ship.fix(cameS-float64(random.IntN(200)))))
			}
		}
		p := scene.play(t, true, 320)
		for _, revision := range []int{0, sector.FinalRevision} {
			twiceS, before := map[uint32]int{}, map[uint32]api.Track{}
			for second := 3; second < 305; second++ {
				shown := p.tracksAt(t, second, revision)
				for _, ship := range ships {
					tracks := ship.among(shown)
					if twiceS[ship.mmsi]++; len(tracks) == 1 {
						twiceS[ship.mmsi] = 0
						if was, shown := before[ship.mmsi]; shown && tracks[0].SeenMs < was.SeenMs-sector.LateAfterMs {
							t.Errorf("seed %d, revision %d of second %d: %s follows %s", seed, revision, second, asJSON(tracks), asJSON(was))
						}
						before[ship.mmsi] = tracks[0]
					}
					if len(tracks) == 0 || twiceS[ship.mmsi] > 20 {
						t.Errorf("seed %d, revision %d of second %d shows %+v as %s", seed, revision, second, ship, asJSON(tracks))
					}
				}
			}
		}
	}
}

// E-2180: a live step knew the tracks that had ended only from its final, which is 11 s behind.
func TestAShipThatIsInCoverForOnlySecondsDoesNotGoBackToItsOldFixInRevision0(t *testing.T) {
	ship := voyager{mmsi: 235000001, eastM: -20_000, speed: 8, fromS: 20, untilS: 25}
	p := offing{ships: []voyager{ship, {mmsi: 235000002, eastM: -30_000, untilS: 50}}, deliveries: []logEntry{sent("orbit", 1, ship.fix(-3600))}}.play(t, false, 50)
	for second := 25; second < 45; second++ {
		if got := p.only(t, ship, second, 0); got.SeenMs < milliseconds(20) {
			t.Errorf("second %d shows %s", second, asJSON(got))
		}
	}
}
