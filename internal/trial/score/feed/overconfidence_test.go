package feed

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

// wantPromiseFive scores a scenario, given as the text of its file, and holds each kind of revision to promise 5 of
// docs/promises.md: an ANEES of at most 1, and 98.5% of vessels inside their 99% ellipse. It allows no gross error either.
// Each run is a function of its seed, so a failure is never chance.
func wantPromiseFive(t *testing.T, text string, seeds ...uint64) {
	t.Helper()
	holdToPromiseFive(t, text, 0, seeds...)
}

func holdToPromiseFive(t *testing.T, text string, mostGross int, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		for _, revision := range revisionsOf(t, text, seed) {
			tracks := &revision.Strata[score.All].Tracks
			if max(tracks.PositionANEES(), tracks.StateANEES()) > 1 || tracks.Coverage() < 0.985 || tracks.Gross > mostGross {
				t.Errorf("seed %d, %s: ANEES %.2f, %.1f%% inside the 99%% ellipse, %d gross errors",
					seed, revision.Name, max(tracks.PositionANEES(), tracks.StateANEES()), 100*tracks.Coverage(), tracks.Gross)
			}
		}
	}
}

func revisionsOf(t *testing.T, text string, seed uint64) []*score.Revision {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	simulator := must(simulate.New(must(scenario.Load(path)), simulate.Options{Seed: seed}))
	return must(Simulated(t.Context(), simulator, score.Options{Between: true}, func() {})).Revisions
}

// A third of the sites relay each other and multiply, as in wrong-relay, but on a coast whose radars leave gaps.
func TestMultiplyingLoopsLeaveASparseCoastConsistent(t *testing.T) {
	wantPromiseFive(t, `
extends: patchy
relays: {loops: 2}
faults:
  - {kind: multiplying_relay, count: 2, size: [1, 1.2]}
`, 3, 4)
}

// The audit cannot tell these loops from honest sites, so the picture must hold without its help.
func TestLoopsThatOvercountALittleLeaveTheBayConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: wrong-relay-mild\n", 1)
}

// One tracker hangs in the 50th second. The audit says so, and says that its reports are left out.
func TestAHungTrackerLeavesASparseCoastConsistent(t *testing.T) {
	wantPromiseFive(t, `
extends: patchy
faults:
  - {kind: frozen, count: 1, from_s: 50}
`, 5, 8)
}

// The same where the site has only two vessels under way.
func TestAHungTrackerWithFewVesselsLeavesTheCoastConsistent(t *testing.T) {
	wantPromiseFive(t, `
extends: patchy
faults:
  - {kind: frozen, count: 1, from_s: 50}
`, 10)
}

// On this seed one of the two receivers is in the loop, and the other comes to understate four times.
func TestAReceiverThatUnderstatesBesideALoopIsCaught(t *testing.T) {
	wantPromiseFive(t, "extends: wrong-strait\n", 16)
}

// A loop carries a fast craft's old fix straight on for a minute.
func TestAnOldFixThatALoopCarriesOnIsNoGrossError(t *testing.T) {
	wantPromiseFive(t, "extends: wrong-all\n", 321, 331)
}

// On each seed a spoofed broadcast sails 600 m from its ship, where six radars see nothing. The few gross errors that are
// allowed are for the seconds in which it lies on another vessel's echo.
func TestAnOldBondDoesNotVouchForAnUnseenBroadcast(t *testing.T) {
	holdToPromiseFive(t, "extends: attack-all\n", 14, 8001, 8003)
}

const (
	quietCoast = `
duration_s: 300
sea: {length_m: 16000, width_m: 6000, harbours: 0}
strait: {length_m: 5000, width_m: 3000}
fleet: {vessels: 11, dark_share: 0.7}
radars: {count: 8}
cameras: {count: 1}
receivers: {count: 1}
relays: {loops: 1}
`
	darkCoast = `
sea: {length_m: 16000, width_m: 6000, harbours: 0}
strait: {length_m: 5000, width_m: 3000, vessels: 40}
fleet: {vessels: 40, dark_share: 1}
relays: {loops: 1}
`
	oneLoop = "faults: [{kind: multiplying_relay, count: 1, size: [1, 1.2]}]\n"
)

// Eleven vessels are one fewer than the audit judges a site on.
func TestAMultiplyingLoopLeavesAQuietCoastConsistent(t *testing.T) {
	wantPromiseFive(t, quietCoast+oneLoop, 1, 4, 5)
}

func TestSitesThatUnderstateLeaveAQuietCoastConsistent(t *testing.T) {
	wantPromiseFive(t, quietCoast+"faults: [{kind: understated, count: 2, size: [2, 100]}]\n", 5, 6)
}

// Three radars are in the loop. The others are honest, and see the same 80 vessels.
func TestALoopOfRadarsLeavesADarkCoastConsistent(t *testing.T) {
	wantPromiseFive(t, darkCoast+"radars: {count: 4}\n"+oneLoop, 1, 5)
	wantPromiseFive(t, darkCoast+"radars: {count: 6}\n"+oneLoop, 1, 7)
}

// The fault of wrong-relay, where ships have hulls and trackers are of several makes.
func TestAMultiplyingLoopAmongHullsLeavesTheCoastConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: small+hulls\n"+oneLoop, 1, 5)
}

// Every site is honest. No vessel broadcasts, so nothing proves to the tracker that ships have hulls.
func TestLongShipsAreInsideTheirEllipsesWhereNoneBroadcasts(t *testing.T) {
	wantPromiseFive(t, "extends: hulls"+strings.Replace(quietCoast, "dark_share: 0.7", "dark_share: 1", 1), 4)
}

// After a minute ten fixes leap by 150 to 2,000 m. No vessel can, so no radar is needed to tell.
func TestABroadcastThatLeapsIsNotBelieved(t *testing.T) {
	wantPromiseFive(t, `
extends: patchy
deceits: [{spoofers: 10, offset_m: [150, 2000], from_s: 60}]
`, 3)
}

// The contract: a track is `disputed` if its broadcast disagrees with radar. Here five radars see each vessel up to 290 m from its fix.
func TestASlowSpoofOfAWholeAreaIsFlagged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	text := `
extends: small+makes
duration_s: 600
strait: {vessels: 60}
fleet: {vessels: 30}
feeds: {sensors: 0}
relays: {loops: 0}
deceits: [{area_m: 4000, offset_m: [300, 300], drift_mps: [0.5, 0.5], from_s: 20}]
`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	simulator := must(simulate.New(must(scenario.Load(path)), simulate.Options{Seed: 1}))
	for _, revision := range must(Simulated(t.Context(), simulator, score.Options{}, func() {})).Revisions {
		if far := &revision.Strata[score.SpoofedFar]; far.Share(far.Flagged) < 0.7 {
			t.Errorf("%s: %.1f%% of broadcasts over 150 m out are flagged, want 70%%", revision.Name, 100*far.Share(far.Flagged))
		}
	}
}

func TestWeavingCraftBehindLateLinksLeaveTheCoastConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: lively-late\n", 3)
}

// The loop is caught on eleven vessels only if a new site gets little benefit of the doubt.
func TestALoopIsCaughtSoonAfterAColdStart(t *testing.T) {
	wantPromiseFive(t, quietCoast+oneLoop, 2)
}

// A hung receiver comes back. A revision then redraws the seconds before from reports that were still stale.
func TestARevisionLeavesOutWhatATrackerSaidWhileItHung(t *testing.T) {
	wantPromiseFive(t, "extends: patchy+mixed\n", 2)
}

// One of eight radars understates 2.5 times, and sees only eleven vessels.
func TestASiteThatUnderstatesALittleOnAQuietCoastIsCaught(t *testing.T) {
	wantPromiseFive(t, "extends: few-understated\n", 11, 511)
}

// Every fix in a crowded strait drifts 300 m, and some come to be listed with other vessels.
func TestFalseFixesInACrowdNameNoOtherVessel(t *testing.T) {
	wantPromiseFive(t, "extends: slow-area-spoof\n", 4)
}

// The fixes of a marina's boats slide from one neighbour's echo to the next. Each boat's own echo once forgot its broadcast meanwhile.
func TestFixesThatSlideThroughAMarinaStillReachTheirBoats(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: slow-area-spoof\n", 1103)
}

// Five radars watch the false places. A relay's copy of a broadcast, or a neighbour's echo that it passes over, once vouched for it.
func TestABroadcastThatWasAlwaysFalseIsNotBelievedAmongHulls(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: hull-spoofers\n", 2, 5)
}

// The receiver in the loop has little of its water in common with the radar, and most of that is a harbour.
func TestAMisalignedRadarInALoopLeavesASparseCoastConsistent(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: patchy\nfaults: [{kind: range_offset, count: 1, size: [40, 250], in_loop: true}]\n", 3)
}

// The loop's scans come before the radar's first, so its displaced tracks are shown before anything can have been learned.
func TestAColdStartWithAMisalignedRadarBeginsWide(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: loop-range\nduration_s: 40\n", 7, 302)
}

// Few radars watch, and for a while the sender does not seem to keep station with its old fix.
func TestADoubtOutlastsAnOldFixOnASparseCoast(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: patchy-spoofers\n", 9)
}

// At the edge of cover, one radar's track of another vessel sails with a false broadcast for 20 s, and clears it.
func TestOneRadarsPassingEchoClearsNoFalseBroadcast(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: patchy-spoofers\n", 5)
}

// One false fix lies among a marina's boats, and another some hundred metres from a ship in its lane. Neither is flagged, so their ellipses must do.
func TestAnUnmatchedBroadcastSeldomMisleads(t *testing.T) {
	t.Parallel()
	simulator := must(simulate.New(must(scenario.Load("hull-spoofers")), simulate.Options{Seed: 7102}))
	for _, revision := range must(Simulated(t.Context(), simulator, score.Options{}, func() {})).Revisions {
		if liars := &revision.Strata[score.Spoofing]; liars.Share(liars.Misleading) > 0.05 {
			t.Errorf("%s misleads in %d of its liars' %d seconds", revision.Name, liars.Misleading, liars.Due)
		}
	}
}

// A radar begins to pull most of its vessels aside, and the only other radar's reports are 13 s old.
func TestAPullIsCoveredFromItsFirstSeconds(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: attack-pair\n", 18)
}

// A false broadcast keeps station on another vessel's echo for over half a minute.
func TestAFalseBroadcastThatRidesAnotherVesselIsNotBelieved(t *testing.T) {
	wantPromiseFive(t, "extends: hull-spoofers\n", 6)
}

// Four radars watch four vessels, and the ranges of one are 230 m short.
func TestAMisalignedRadarLeavesAQuietCoastConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 15)
}

// Two radars watch six vessels. One has its ranges off, which one shared vessel must show, and it understates too.
func TestAMisalignedRadarIsCorrectedOnAQuietCoast(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 11)
}

// Three honest radars with blind arcs watch 17 vessels on 140 km, and there is no receiver.
func TestLongShipsThatOneRadarSeesAreInsideTheirEllipses(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 116)
}

// Three honest radars watch 18 dark vessels, and agree on a point 33 m from the centre of one. No hull has shown on that coast.
func TestAShipThatFewRadarsSeeFromOneSideIsInsideItsEllipse(t *testing.T) {
	wantPromiseFive(t, "extends: random-honest\n", 20072)
}

// A radar loses a fast craft in a turn. Its own copies from the loop, and two stray echoes, keep that track sharp 800 m away.
func TestALostCraftsTrackThatALoopCarriesOnIsNotBelieved(t *testing.T) {
	wantPromiseFive(t, "extends: random-honest\n", 20065)
}

// Two radars watch 757 dark vessels, which must not rule hulls out before any has had time to show.
func TestABusyCoastOfHullsIsNotTakenForPointsAtFirst(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: random-honest\n", 31273)
}

// The coast is too busy for one vessel's bad luck to explain a miss, and the oracle has none.
func TestABusyCoastWhereBearingsCrossIsConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: random-honest\n", 10235)
}

// A radar's tracker loses a moored boat in a crowd, and runs off on its neighbours' echoes.
func TestAStrayTrackInAHarbourIsNoGrossError(t *testing.T) {
	wantPromiseFive(t, "extends: random-honest\n", 10367)
}

// A radar's track passes from one ship to another, and is fused there with the most weight.
func TestATrackThatHasPassedToAnotherShipIsNoGrossError(t *testing.T) {
	wantPromiseFive(t, "extends: random-honest\nduration_s: 80\n", 60473)
}

// Each coast once missed, for the reason that is given.
func TestSmallHonestCoastsOfHullsAreConsistent(t *testing.T) {
	for reason, seeds := range map[string][]uint64{
		"one radar holds the ends of the longest ships":    {835, 1022, 1028},
		"two radars see the same side":                     {188, 1325},
		"a few ships seem to show that hulls are points":   {174, 1236},
		"a ship is misdescribed, and no radar can tell":    {1434},
		"a ship does not really say where its antenna is":  {796, 1328, 1796, 2100, 3208},
		"every tracker trails a weaving craft":             {617, 1369, 1881},
		"few radars split a ship alike":                    {1786, 1927, 2031, 21047},
		"a lone radar has the far end of a split ship":     {2180, 2937},
		"a misdescribed ship's other end is shown apart":   {440, 21370, 63901},
		"no one ship's echoes scatter plainly":             {1071},
		"hulls were proven, and then seem points":          {20649},
		"an end's velocity gives no axis":                  {2951, 3579},
		"the second feed is too vague to show a hull":      {30312},
		"a relay's copy of a fix is shown apart":           {30396},
		"stray echoes make a track of 77 knots":            {1942},
		"a ship has bow for stern":                         {3777, 10703, 31109},
		"echoes of two points are fused":                   {21404},
		"loops hand on nameless fixes and lost tracks":     {17075},
		"a camera is joined to a neighbour's echo":         {31074},
		"a bearing outweighs two other vessels' echoes":    {11676},
		"a lone track has lost its vessel":                 {2486, 50198},
		"a craft turns while its reports are on their way": {60323},
		"an antenna that is said to be amidships is aside": {63823},
		"a revision draws a ship from a fix that has left": {5300},
		"two cameras see no hull on many vessels":          {11751},
	} {
		t.Run(reason, func(t *testing.T) { wantPromiseFive(t, "extends: random-honest\n", seeds...) })
	}
}

// The loop's other sites pass on the stale tracks beside their own, so they never seem hung.
func TestATrackerThatHangsInALoopLeavesTheCoastConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 19, 1041)
}

// No track on the coast has ever moved.
func TestATrackerThatHasHungFromTheStartIsNotBelieved(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 20379, 20320, 20436)
}

// Three receivers multiply in a loop, and no radar checks them.
func TestALoopOfReceiversLeavesTheCoastConsistent(t *testing.T) {
	wantPromiseFive(t, "extends: loop-receivers\n", 501)
}

// A radar's ranges are 154 m short, and most of its neighbours are wrong too.
func TestAMisalignedRadarIsCorrectedAmongWrongSites(t *testing.T) {
	wantPromiseFive(t, "extends: patchy+mixed\n", 503)
}

func TestAMisalignedRadarInALoopLeavesACoastOfHullsConsistent(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: loop-range+hulls\n", 4)
}

// One receiver is in a multiplying loop, and the other understates. A fast craft's broadcast comes to be listed with another vessel.
func TestADiscreditedBroadcastNamesNoDistantVessel(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: wrong-strait\n", 8013)
}

// Each coast has a dozen vessels or fewer, or no site outside the loop. On seed 358 two loops each have a misaligned radar.
func TestAMisalignedRadarInALoopLeavesAQuietCoastConsistent(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: random\n", 203, 223, 272, 358, 410)
}

// One radar watches 1,200 vessels, and its bearings are put right in the 68th second. All its tracks jump, which earns it a floor wider than the lanes.
func TestALoneRadarWhoseTracksAllJumpLosesNoVessels(t *testing.T) {
	t.Parallel()
	simulator := must(simulate.New(must(scenario.Load("random")), simulate.Options{Seed: 31}))
	for _, revision := range must(Simulated(t.Context(), simulator, score.Options{}, func() {})).Revisions {
		if all := &revision.Strata[score.All]; all.Share(all.Missed) > 0.01 {
			t.Errorf("%s: %.1f%% of the vessels are missed", revision.Name, 100*all.Share(all.Missed))
		}
	}
}

func TestAFaultThatFewOrNoVesselsWitnessIsCovered(t *testing.T) {
	for reason, seeds := range map[string][]uint64{
		"a clock is off by a few sigmas on one to three ships":  {20244, 20412, 30943},
		"a loop multiplies on half a dozen vessels":             {20149, 20162, 30066},
		"a site in a loop understates":                          {30897, 30170},
		"two wrong radars outvote a sound one":                  {35993},
		"a relay passes on a hung track of a boat at rest":      {31218},
		"a receiver with few vessels understates":               {32044, 32316, 32566},
		"a wrong clock keeps two radars' echoes apart at first": {32198, 32260},
		"a relay passes on a hung broadcast of a slow boat":     {33938},
		"a lone receiver has hung, on slow or turning boats":    {71302, 71354},
		"a loop trails a craft that weaves":                     {34295},
		"a radar that has just hung accuses its only peer":      {37624},
		"a misaligned radar's only peer is shifted onto it":     {34407},
		"a loop's cameras are blamed for its radar's ranges":    {33776},
	} {
		t.Run(reason, func(t *testing.T) { wantPromiseFive(t, "extends: random\n", seeds...) })
	}
}

func TestARadarThatNothingOverlapsIsCoveredOnceItTurns(t *testing.T) {
	wantPromiseFive(t, "extends: random\n", 20413)
}

// The pulls of this seed are much like a distortion, so the pulling radar is realigned, and its tracks then nearly meet the other's.
func TestVesselsThatOneOfTwoRadarsPullsAreDisputedThoughItIsRealigned(t *testing.T) {
	simulator := must(simulate.New(must(scenario.Load("attack-pair")), simulate.Options{Seed: 7}))
	for _, revision := range must(Simulated(t.Context(), simulator, score.Options{}, func() {})).Revisions {
		if pulled := &revision.Strata[score.Pulled]; pulled.Share(pulled.Flagged) < 0.7 {
			t.Errorf("%s: %.0f%% of the pulled vessels are flagged", revision.Name, 100*pulled.Share(pulled.Flagged))
		}
	}
}

// One radar drags both its tracks of a ship 500 m off. The first is disputed, and so wide. The second is faint, and would be listed as its part.
func TestAFaintPartOfADisputedTrackIsNoGrossError(t *testing.T) {
	wantPromiseFive(t, "extends: attack-all\n", 8001)
}

// A radar drags both its tracks of a ship 600 m, onto the end of another, where they would have most of the weight.
func TestADraggedTrackAmongAnotherVesselsSourcesIsNoGrossError(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: attack-all\n", 1106)
}

// For a minute the false fix of an 11 m boat wanders over a dark ship of 377 m at anchor, whose echoes are grouped with it.
func TestAFalseFixThatCreepsOverALongHullReachesItsSender(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: hull-spoofers\n", 602)
}

// The radar drops its dragged tracks, and starts them again 400 m or more from their vessels.
func TestADraggedTrackThatIsStartedAgainIsNoGrossError(t *testing.T) {
	t.Parallel()
	wantPromiseFive(t, "extends: small+hulls+drag\nduration_s: 240\n", 1208)
}
