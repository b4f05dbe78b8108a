package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// The word takes 0.3 s to reach the west.
func TestAQuarantinedSiteLeavesANeighboursFirstRevisionAtItsSecondOfEffect(t *testing.T) {
	known.Bug(t, "S-300")
	p := newPair(borderedCoast(), promptly)
	p.sail(0, 20)
	effectMs := p.apply(1, milliseconds(19.9), sector.Record{Act: &api.Act{ID: "bar", Kind: api.Quarantine, SiteID: "b"}}).Receipt.EffectMs
	p.apply(0, milliseconds(20.2), sector.Record{Mail: &sector.Mail{Standings: p.sectors[1].Roll().Standings()}})
	p.sail(21, 25)
	for _, track := range cutAt(p.cuts[0], float64(effectMs-epochMs)/1000, 0).Tiles[0].Tracks() {
		if len(track.Sources) != 1 {
			t.Fatalf("the west has the sources %+v", track.Sources)
		}
	}
}
