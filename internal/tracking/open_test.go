package tracking_test

import (
	"testing"

	"coastpic/internal/known"
)

func TestACopyOfTwoTracksStaysNoWitnessThoughBothSeemUnlikeAtOnce(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-240")
	relayBesideItsOwnBoat(newWaters(t, 7267), 3)
}

func TestACoastedTrackIsDroppedThoughItHasFourDecimalsAndOnlySigmas(t *testing.T) {
	known.Bug(t, "T-441")
	onMast(t, 676, loseCraft)
}

func TestRingsAreNotOverconfidentBeforeTheirLagCanShow(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-111")
	playRings(t, (*waters).drawRing, 10921, 11694, 11054, 11205, 12296, 12573)
}

func TestARingThatLagsAsTwoVesselsPassKeepsBoth(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-130")
	playRings(t, (*waters).drawRing, 11832)
}

func TestPairsOnOppositeCoursesThatKeepOneGapAreAllShown(t *testing.T) {
	known.Bug(t, "K-57")
	w := newWaters(t, 0)
	for k := range 12 {
		w.launch(1500*float64(k%6-3), 4000+150*float64(k/6), float64(5-10*(k%2)), 0)
	}
	w.radar(-3000, w.boats[:6]...)
	w.radar(3000, w.boats[6:]...)
	w.sail(60)
	w.want("each boat", 30, 0.05, w.boats, w.hasTrack(isNear))
}

func TestFewHonestRingsAreFarTooWide(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1050")
	const rings = 40
	wide := 0
	for seed := range uint64(rings) {
		if w := newWaters(t, seed); w.judgeRing(w.drawRing(), false).isWide() {
			wide++
		}
	}
	if wide > rings/20 {
		t.Errorf("%d of %d honest rings have an ANEES under %v", wide, rings, leastRingANEES)
	}
}
