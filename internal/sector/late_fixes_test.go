package sector_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

func orbitCoast(borders ...coast.Border) *coast.Layout {
	return coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -3, South: 49, East: 1, North: 51}, Borders: borders, Sites: []coast.Site{
		{ID: "ais", Kind: coast.AIS, Lat: originLat, Lon: originLon - 0.3, RangeM: 30_000},
		{ID: "radar", Kind: coast.Radar, Lat: originLat, Lon: originLon + 0.3, RangeM: 30_000},
		{ID: "orbit", Kind: coast.Remote},
		{ID: "rival", Kind: coast.Remote},
	}})
}

// shipAt is a report of a ship some metres east of the origin, which sails east.
func shipAt(mmsi uint32, eastM, speed float64) api.Report {
	state := api.State{Lat: originLat, Lon: originLon + eastM/geo.ScaleAt(originLat).EastM, Ve: speed, Cov: [10]float64{0: 225, 4: 225, 7: 0.1, 9: 0.1}}
	return api.Report{Label: fmt.Sprint(mmsi), MMSI: mmsi, Existence: 0.99, State: state}
}

func fixAt(mmsi uint32, eastM, speed, second float64) api.Report {
	fix := shipAt(mmsi, eastM, speed)
	fix.FixMs = milliseconds(second)
	return fix
}

func sent(site string, second float64, reports ...api.Report) logEntry {
	return logEntry{milliseconds(second), sector.Record{Scan: &api.Scan{Site: site, TimeMs: milliseconds(second), Tracks: reports}}}
}

// ticking puts some entries in order, among ticks from 0 to some second.
func ticking(untilS float64, entries ...logEntry) []logEntry {
	for tickMs := milliseconds(0); tickMs < milliseconds(untilS); tickMs = sector.NextCutMs(tickMs) {
		entries = append(entries, logEntry{stampMs: tickMs})
	}
	slices.SortStableFunc(entries, func(a, b logEntry) int { return int(a.stampMs - b.stampMs) })
	return entries
}

// tracksAt returns the tracks of a second's revision, and checks each picture's binary form and digest against them.
func tracksAt(t *testing.T, cuts []*sector.Cut, second float64, revision int) (tracks []api.Track) {
	t.Helper()
	place := slices.IndexFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(second) && c.Revision == revision })
	if place < 0 {
		t.Fatalf("second %v has no revision %d", second, revision)
	}
	for _, tile := range cuts[place].Tiles {
		picture, binary := tile.Picture()
		if again := *picture; !slices.Equal(again.Seal(), binary) || again.Digest != picture.Digest || tile.Digest() != picture.Digest {
			t.Errorf("second %v: the binary form or the digest is not that of the tracks", second)
		}
		tracks = append(tracks, picture.Tracks...)
	}
	return tracks
}

func TestALateFixShowsItsVesselFromItsArrivalOnAndTwoProvidersCountOnce(t *testing.T) {
	const sixHoursS = 6 * 3600
	fix := fixAt(235000001, 0, 0, -sixHoursS)
	alone := replay(sector.New(orbitCoast(), 0), ticking(40, sent("orbit", 5, fix)), 0)
	both := replay(sector.New(orbitCoast(), 0), ticking(40, sent("orbit", 5, fix), sent("rival", 9, fix)), 0)
	if tracks := tracksAt(t, both, 4, sector.FinalRevision); len(tracks) > 0 {
		t.Errorf("the second before it came shows %+v", tracks)
	}
	for _, revision := range []int{0, sector.FinalRevision} {
		once, twice := tracksAt(t, alone, 20, revision), tracksAt(t, both, 20, revision)
		if len(once) != 1 || len(twice) != 1 {
			t.Fatalf("one vessel has %d and %d tracks", len(once), len(twice))
		}
		got := twice[0]
		if got.Flags != api.Remote|api.Unconfirmed || got.SeenMs != fix.FixMs || got.State != once[0].State || got.Witnesses != 1 {
			t.Errorf("with a copy it is %+v, and without %+v", got, once[0])
		}
		if len(got.Sources) != 2 || got.Sources[0].Weight != 1 || got.Sources[1].Weight != 0 {
			t.Errorf("its sources are %+v", got.Sources)
		}
	}
}

func TestAFixThatIsLoggedLateBringsARevision(t *testing.T) {
	entry := sent("orbit", 5, fixAt(235000001, 0, 0, -600))
	entry.stampMs += 3000
	cuts := replay(sector.New(orbitCoast(), 0), ticking(20, entry), 0)
	if first, revised := tracksAt(t, cuts, 5, 0), tracksAt(t, cuts, 5, 3); len(first) != 0 || len(revised) != 1 {
		t.Errorf("revision 0 has %d tracks, and revision 3 has %d", len(first), len(revised))
	}
}

func TestFinalsDoNotDependOnTheOrderOfLateFixes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var entries []logEntry
	for k := range 200 { // five MMSIs, each used in three places
		fix := fixAt(235000001+uint32(random.IntN(5)), 60_000*float64(random.IntN(3)-1), 3, -float64(random.IntN(3000)))
		if fix.Label = fmt.Sprint(k); k%3 == 0 {
			fix.Particulars = &api.Particulars{Name: fmt.Sprint("ship ", k)}
		}
		entries = append(entries, sent([]string{"orbit", "rival", "ais"}[k%3], 1+float64(random.IntN(200))/10, fix))
	}
	finals := func(entries []logEntry) (digests []string) {
		for _, cut := range replay(sector.New(orbitCoast(), 0), ticking(45, slices.Clone(entries)...), 0) {
			if cut.Final {
				digests = append(digests, cut.Digest())
			}
		}
		return digests
	}
	want := finals(entries)
	entries = append(entries, entries[:50]...)
	for i := range entries {
		entries[i].stampMs += random.Int64N(9000)
	}
	if !slices.Equal(finals(entries), want) {
		t.Error("delays and repeats have changed the finals")
	}
}

func TestTwoShipsWithOneMMSIAreBothShownAndFlagged(t *testing.T) {
	far := fixAt(111111111, 90_000, 0, -500)
	cuts := replay(sector.New(orbitCoast(), 0), ticking(20, sent("orbit", 1, fixAt(111111111, 0, 0, -600)), sent("orbit", 2, far)), 0)
	tracks := tracksAt(t, cuts, 5, 0)
	if len(tracks) != 2 || tracks[0].ID == tracks[1].ID || tracks[0].Flags&tracks[1].Flags&api.MMSIConflict == 0 {
		t.Errorf("it shows %+v", tracks)
	}
}

// passage is a ship that a radar holds, and a receiver too, each from some second until the fortieth.
func passage(radarS, aisS int) (entries []logEntry) {
	for second := range 60 {
		ship := shipAt(235000001, 5*float64(second), 5)
		echo := ship
		echo.MMSI, echo.Label = 0, "7"
		for site, fromS := range map[string]int{"radar": radarS, "ais": aisS} {
			var reports []api.Report
			if fromS <= second && second < 40 {
				reports = []api.Report{map[string]api.Report{"radar": echo, "ais": ship}[site]}
			}
			entries = append(entries, sent(site, float64(second)-float64(len(site))/100, reports...))
		}
	}
	return entries
}

func TestAVesselKeepsItsIDIntoCoverAndOutOfIt(t *testing.T) {
	fix := fixAt(235000001, -3000, 5, -600)
	for name, entries := range map[string][]logEntry{
		"the receiver first": append(passage(20, 5), sent("orbit", 1, fix)),
		"the radar first":    append(passage(5, 25), sent("orbit", 1, fix)),
		"the fix last":       append(passage(5, 5), sent("orbit", 30, fix)),
	} {
		cuts, ids := replay(sector.New(orbitCoast(), 0), ticking(500, entries...), 0), map[string]bool{}
		for _, revision := range []int{0, sector.FinalRevision} {
			for second := 8.0; second < 480; second++ {
				tracks := slices.DeleteFunc(tracksAt(t, cuts, second, revision), func(t api.Track) bool { return t.MMSI == 0 })
				if len(tracks) != 1 {
					t.Fatalf("%s: second %v shows %+v", name, second, tracks)
				}
				ids[tracks[0].ID] = true
				if remote := tracks[0].Flags&api.Remote != 0; second == 35 && remote || second == 479 && !remote {
					t.Errorf("%s: at %v its flags are %v", name, second, tracks[0].Flags.Names())
				}
			}
		}
		if len(ids) != 1 {
			t.Errorf("%s: its ids are %v", name, ids)
		}
	}
}

func TestALateFixNeverMovesALiveTrackAndIsAmongItsSources(t *testing.T) {
	without := replay(sector.New(orbitCoast(), 0), ticking(45, passage(0, 0)...), 0)
	with := replay(sector.New(orbitCoast(), 0), ticking(45, append(passage(0, 0), sent("orbit", 20, fixAt(235000001, 900, 1, -70)))...), 0)
	want, got := tracksAt(t, without, 30, sector.FinalRevision), tracksAt(t, with, 30, sector.FinalRevision)
	want[0].Sources = append(slices.Clip(want[0].Sources), api.Source{Site: "orbit", Label: "235000001", TimeMs: milliseconds(20)})
	if asJSON(got) != asJSON(want) {
		t.Errorf("got %s, want %s", asJSON(got), asJSON(want))
	}
}

func TestALateCallForHelpRaisesAnAlertAndASilentSatelliteNone(t *testing.T) {
	beacon := fixAt(974000001, 0, 0, -3600)
	beacon.Status = api.Some[uint8](14)
	entries := []logEntry{sent("orbit", 1, beacon, fixAt(235000002, 5000, 0, -3600))}
	text := sent("orbit", 2)
	text.record.Scan.Calls = []api.Call{{Kind: api.TextCall, MMSI: 235000002, Text: "MAYDAY", HeardMs: milliseconds(-900)}}
	for second := range 90 {
		entries = append(entries, sent("ais", float64(second)), sent("radar", float64(second)))
	}
	cuts := replay(sector.New(orbitCoast(), 0), ticking(90, append(entries, text)...), 0)
	var raised []string
	for _, cut := range slices.DeleteFunc(slices.Clone(cuts), func(c *sector.Cut) bool { return !c.Watched() }) {
		_, changed := cut.Watch()
		for _, alert := range changed {
			raised = append(raised, fmt.Sprintf("%s %d at %.1f, %.1f", alert.Kind, alert.Caller.MMSI, alert.Lat, alert.Lon))
		}
	}
	if want := []string{"distress 974000001 at 50.0, -1.0", "distress 235000002 at 50.0, -1.0"}; !slices.Equal(raised, want) {
		t.Errorf("the alerts are %q", raised)
	}
	for _, track := range tracksAt(t, cuts, 10, 0) {
		if track.Flags&api.Distress == 0 {
			t.Errorf("%d is not flagged", track.MMSI)
		}
	}
}

func TestListsAndQuarantinesReachRemoteVessels(t *testing.T) {
	act := func(second float64, act api.Act) logEntry {
		act.ID = fmt.Sprint(second)
		return logEntry{milliseconds(second), sector.Record{Act: &act}}
	}
	cuts := replay(sector.New(orbitCoast(), 0), ticking(40,
		sent("orbit", 1, fixAt(235000001, 0, 0, -60)), sent("rival", 1, fixAt(235000001, 0, 0, -900), fixAt(235000002, 900, 0, -900)),
		act(3, api.Act{Kind: api.PutList, Operation: api.Operation{List: &api.List{ID: "ours", MMSI: []uint32{235000001}, Identity: api.Own}}}),
		act(10, api.Act{Kind: api.Quarantine, SiteID: "orbit"}), act(11, api.Act{Kind: api.Quarantine, SiteID: "rival"}),
		act(20, api.Act{Kind: api.Release, SiteID: "rival"}),
	), 0)
	for second, want := range map[float64]string{8: "1 own -60, 2  -900", 18: "", 28: "1 own -900, 2  -900"} {
		var got []string
		for _, track := range tracksAt(t, cuts, second, sector.FinalRevision) {
			got = append(got, fmt.Sprint(track.MMSI%10, " ", track.Identity, " ", (track.SeenMs-epochMs)/1000))
		}
		if slices.Sort(got); strings.Join(got, ", ") != want {
			t.Errorf("second %v shows %q, want %q", second, got, want)
		}
	}
}

func TestBadLateFixesAreRefusedByNameAndSpoilNothing(t *testing.T) {
	scan := sent("orbit", 0, fixAt(1, 0, 0, -60), fixAt(2, 0, 0, 5), fixAt(3, 0, 0, -19*3600), fixAt(0, 0, 0, -60), shipAt(0, 0, 0), shipAt(5, 0, 0))
	scan.record.Scan.Tracks[4].Label = "dark"
	var ack api.Acknowledgement
	sound := must(sector.Screen(orbitCoast().Coast.Bounds, scan.record.Scan, &ack))
	var reasons []string
	for _, refusal := range ack.Refused {
		reasons = append(reasons, refusal.Reason)
	}
	for _, judgement := range sector.New(orbitCoast(), 0).Apply(scan.stampMs, sector.Record{Scan: sound}).Judgements {
		reasons = append(reasons, judgement.Reason())
	}
	for i, want := range []string{"after time_ms", "over 18 hours", "", "mmsi", "mmsi", ""} {
		if !strings.Contains(reasons[i], want) || (reasons[i] == "") != (want == "") {
			t.Errorf("reason %d is %q, want %q", i, reasons[i], want)
		}
	}
}

// oceanScan has the fixes of some of 200,000 vessels.
func oceanScan(second float64, first, count int) logEntry {
	fixes := make([]api.Report, count)
	for i := range fixes {
		k := (first + i) % 200_000
		fixes[i] = fixAt(uint32(200_000_000+7*k), float64(k%500-250)*500, float64(k%9), second-float64(60+k%1800))
		fixes[i].Lat += float64(k/500-200) * 0.004
		fixes[i].Particulars = &api.Particulars{Name: fmt.Sprint("VESSEL ", k), ShipType: 70, LengthM: uint32(50 + k%200)}
	}
	return sent("orbit", second, fixes...)
}

func ocean(vessels int) (entries []logEntry) {
	for first := 0; first < vessels; first += 20_000 {
		entries = append(entries, oceanScan(float64(first/20_000), first, 20_000))
	}
	return entries
}

func TestTheDefaultLimitsAdmit200000RemoteVesselsOfOneSite(t *testing.T) {
	s, last := sector.New(orbitCoast(), 0), (*sector.Cut)(nil)
	for _, entry := range ticking(11, ocean(200_000)...) {
		outcome := s.Apply(entry.stampMs, entry.record)
		if slices.ContainsFunc(outcome.Verdicts, func(v api.Verdict) bool { return v != api.Accepted }) {
			t.Fatalf("some are refused at %d", entry.stampMs)
		}
		if place := slices.IndexFunc(outcome.Cuts, (*sector.Cut).Watched); place >= 0 {
			last = outcome.Cuts[place]
		}
	}
	if count := last.Tiles[0].RemotePart().Count(); count != 200_000 {
		t.Errorf("%d are shown", count)
	}
}

// sendLateFixes has a stormy world's sites send fixes of its own ships, and of others all along its coast.
func sendLateFixes(w *stormyWorld, nowMs int64) {
	site := w.sites[w.IntN(len(w.sites))]
	home := w.homes[site]
	isSite := func(s coast.Site) bool { return s.ID == site }
	if w.IntN(3) > 0 || w.sectors[home].ClockMs() != nowMs || !slices.ContainsFunc(w.sectors[home].Sites().Own(), isSite) {
		return
	}
	scan := &api.Scan{Site: site, TimeMs: nowMs - w.Int64N(9000)}
	for k := range 3 {
		fix := fixAt(uint32(235_000_000+w.IntN(40)), 20_000*w.NormFloat64(), 4, float64(scan.TimeMs-epochMs)/1000-float64(w.IntN(2000)))
		fix.Label, fix.Status = fmt.Sprint("late", k), api.Some([]uint8{0, 0, 0, 5, 6}[w.IntN(5)])
		scan.Tracks = append(scan.Tracks, fix)
	}
	w.apply(home, nowMs, sector.Record{Scan: scan})
}

func TestLateFixesOutlastSnapshotsAndDivisionsToTheSameBytes(t *testing.T) {
	t.Parallel()
	for seed := *stormyFirstSeed + 1; seed <= *stormyFirstSeed+*stormySeeds; seed++ { // an odd one has two sectors
		w := newStormyWorld(seed, 50, sendLateFixes, divideAtRandom)
		for index := range w.sectors {
			if why := w.checkHeir(index, w.sectors[index].ClockMs()-8000); why != "" {
				t.Errorf("seed %d, sector %d: %s", seed, index, why)
			}
		}
		for _, d := range w.layout.Divisions {
			index, _ := w.layout.SectorIndex(d.To)
			if why := w.checkHeir(index, d.AtMs); why != "" {
				t.Errorf("seed %d, %+v: %s", seed, d, why)
			}
		}
	}
}

// BenchmarkRemoteSecond is all that a replica does in a second for 200,000 remote vessels, but for history's files and consoles.
func BenchmarkRemoteSecond(b *testing.B) {
	for _, news := range []int{0, 555} {
		for _, digests := range []bool{false, true} {
			b.Run(fmt.Sprintf("fixes=%d/digests=%v", news, digests), func(b *testing.B) {
				s, second := sector.New(orbitCoast(), 0), 25.0
				play := func(entries ...logEntry) {
					for _, cut := range replay(s, entries, 0) {
						if cut.Eager() && cut.Err() == nil && digests {
							cut.Digest()
						}
					}
				}
				play(ticking(second, ocean(200_000)...)...)
				for b.Loop() {
					play(oceanScan(second, news*int(second), news), logEntry{stampMs: milliseconds(second + 0.1)}, logEntry{stampMs: milliseconds(second + 0.5)})
					second++
				}
			})
		}
	}
}

func BenchmarkRemoteSnapshot(b *testing.B) {
	cuts := replay(sector.New(orbitCoast(), 0), ticking(25, ocean(200_000)...), 0)
	final, size := cuts[len(cuts)-1], 0
	final.Prepare()
	for b.Loop() {
		size = len(final.SnapshotBytes())
	}
	b.ReportMetric(float64(size)/200_000, "bytes/vessel")
}

// BenchmarkRemoteDigestFloor hashes as many bytes as a picture of 200,000 has.
func BenchmarkRemoteDigestFloor(b *testing.B) {
	cuts := replay(sector.New(orbitCoast(), 0), ticking(25, ocean(200_000)...), 0)
	binary := cuts[len(cuts)-1].Tiles[0].Binary()
	b.SetBytes(int64(len(binary)))
	for b.Loop() {
		sha256.Sum256(binary)
	}
}
