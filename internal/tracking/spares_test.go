package tracking_test

import (
	"testing"

	"coastpic/api"
)

// watchedByAll has a receiver and seven radars report a boat. The radars further east are the vaguer.
func (w *waters) watchedByAll(b *boat) {
	for k := range 7 {
		w.radar(3000*float64(k-3), b).sigmaM = 10 + 5*float64(k)
	}
	if b.mmsi != 0 {
		w.receiver(1, b)
	}
	w.sail(70)
}

func sitesWithWeight(track *api.Track) (sites string) {
	for _, source := range track.Sources {
		if source.Weight > 0 {
			sites += source.Site
		}
	}
	return sites
}

func TestAShipThatBroadcastsRestsOnItsFixAndThreeBestEchoesAndListsTheRest(t *testing.T) {
	onSeeds(t, func(w *waters) {
		w.watchedByAll(w.launch(0, 3000, 5, 0).sending(mmsi1, 30))
		w.want("eight sources, of which the four best have weight", 30, 0.1, w.boats, w.hasTrack(func(_ *boat, track *api.Track) bool {
			return len(track.Sources) == 8 && sitesWithWeight(track) == "s0s1s2s7"
		}))
		w.want("a bound that several witnesses vouch for", 30, 0, w.boats, w.hasTrack(func(b *boat, track *api.Track) bool {
			return track.Witnesses >= 2 && isBounding(b, track)
		}))
	})
}

func TestADarkVesselRestsOnAllItsEchoes(t *testing.T) {
	onSeeds(t, func(w *waters) {
		w.watchedByAll(w.launch(0, 3000, 5, 0))
		w.want("seven sources with weight", 30, 0, w.boats, w.hasTrack(func(_ *boat, track *api.Track) bool {
			return sitesWithWeight(track) == "s0s1s2s3s4s5s6"
		}))
	})
}
