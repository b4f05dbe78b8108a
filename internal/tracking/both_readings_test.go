package tracking_test

import (
	"encoding/json"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
)

// Each of these scenes has two readings that give the same reports. The bound must hold the vessel under either.

// readings counts the seconds in which a bound was held against a truth, and those in which it failed.
type readings struct{ held, failed int }

func (r *readings) watch(w *waters, seconds int, boats []*boat, holds func(*boat) bool) {
	for range seconds {
		w.sail(1)
		for _, b := range boats {
			if r.held++; !holds(b) {
				r.failed++
			}
		}
	}
}

// A boat passes an anchored yacht that no radar sees, or the yacht itself creeps off.
func (r *readings) ofASlowEcho(w *waters) {
	speed := w.between(0.5, 1.8)
	passer := w.launch(-w.between(185, 240)*speed, 5000+w.between(-15, 15), speed, 0)
	seen := append(w.launchBystanders(), passer)
	for k := range 1 + w.random.IntN(3) {
		w.radar(5000*float64(k-1), seen...)
	}
	yacht := w.launch(0, 5000, 0, 0).sending(mmsi1, 12)
	w.receiver(180, yacht)
	w.sail(150)
	r.watch(w, 250, []*boat{yacht, passer}, func(b *boat) bool {
		return w.isBoundedByTheTrackOf(yacht)(b) || b == passer && w.hasTrack(isBounding)(b)
	})
}

// A receiver hears fixes, or names the states of a turned radar.
func (r *readings) ofANewReceiver(w *waters) {
	copied := launchNamedRelayOfUnsent(w, 0, nil, []int64{2}, naming{relay: true, receiver: true})
	w.sail(10)
	r.watch(w, 60, copied, w.hasTrack(isBounding))
}

// Two radars that stand close together are sound, or are out alike.
func (r *readings) ofCloseMasts(w *waters) {
	for k := range 8 {
		w.launch(1500*float64(k-3), w.between(5000, 9000), w.between(3, 8), 0)
	}
	apartM, degrees := w.between(100, 1400), w.between(-1.2, 1.2)
	for _, mastE := range []float64{0, apartM} {
		w.turnedRadar(mastE, degrees)
	}
	w.sail(50)
	r.watch(w, 30, w.boats, w.hasTrack(isBounding))
}

func (w *waters) turnedRadar(mastE, degrees float64) {
	w.radar(mastE, w.boats...).offset = func(b *boat) gaussian.Vector { return turned(b, mastE, degrees) }
}

func TestTheBoundHoldsBothReadingsOfRandomScenes(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*readings, *waters){
		"a slow echo": (*readings).ofASlowEcho, "a new receiver": (*readings).ofANewReceiver, "close masts": (*readings).ofCloseMasts,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r readings
			for seed := range uint64(24) {
				play(&r, newWaters(t, 100+seed))
			}
			if t.Logf("%d of %d are outside", r.failed, r.held); 100*r.failed > r.held {
				t.Error("want 99% inside")
			}
		})
	}
}

// upgrade starts new memories with the lessons of the old.
func (w *waters) upgrade() {
	must(0, json.Unmarshal(must(json.Marshal(w.final.Lessons(w.sites))), &w.lessons))
	w.live, w.final = nil, nil
}

func TestAReceiverThatWasToldFromARelayNeedNotWaitAgain(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 8 {
			w.launch(1500*float64(k-3), w.between(6000, 7000), w.between(3, 8), 0).sending(mmsi1+uint32(k), 20)
		}
		w.radar(-3000, w.boats...)
		w.receiver(2, w.boats...)
		hasWitnesses := func(count int) func(*boat) bool {
			return w.hasTrack(func(_ *boat, track *api.Track) bool { return track.Witnesses == count })
		}
		w.sail(15)
		w.want("one witness at first", 10, 0, w.boats, hasWitnesses(1))
		w.sail(40)
		w.upgrade()
		w.sail(6)
		w.want("two witnesses", 10, 0.02, w.boats, hasWitnesses(2))
	})
}

func TestAReceiverThatCopiesARadarIsNotClearedByAnUpgrade(t *testing.T) {
	t.Parallel()
	var r readings
	for seed := range uint64(24) {
		w := newWaters(t, seed)
		copied := launchNamedRelayOfUnsent(w, 0, nil, []int64{2}, naming{relay: true, receiver: true})
		w.sail(70 + 3*int(seed))
		w.upgrade()
		w.sail(5)
		r.watch(w, 40, copied, w.hasTrack(isBounding))
	}
	if t.Logf("%d of %d are outside", r.failed, r.held); 100*r.failed > r.held {
		t.Error("want 99% inside")
	}
}
