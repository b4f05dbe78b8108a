package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// While the east is down, the west's receiver hears one ship at anchor there, and that another is no longer there.
func TestMailThatAWaitingFinalTakesReachesTheLivePictures(t *testing.T) {
	c := borderedCoast().Coast
	c.Sites[0].Kind = coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	p.outages = []stall{{1, 30, 45}}
	texts := map[int]string{100: "2,mmsi=235000002,e=6000", 320: "1,mmsi=235000001,e=5000", 330: "2,mmsi=235000002,e=-6000"}
	for tenth := range 800 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); texts[tenth] != "" {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(0, texts[tenth])}})
		}
	}
	for _, revision := range []int{0, sector.FinalRevision} {
		if tracks := cutAt(p.cuts[1], 60, revision).Tiles[0].Tracks(); len(tracks) != 1 || tracks[0].MMSI != 235000001 {
			t.Errorf("revision %d of the east has %+v", revision, tracks)
		}
	}
}

func TestAChangeOfASiteHoldsInTheNextSectorFromItsSecond(t *testing.T) {
	c := borderedCoast().Coast
	c.Sites[0].Kind = coast.AIS
	p, site := newPair(coast.NewLayout(c), promptly), c.Sites[0]
	for tenth := range 400 {
		nowMs := milliseconds(float64(tenth) / 10)
		switch p.tick(nowMs); tenth {
		case 100:
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(0, "1,mmsi=235000001,e=5000")}})
		case 200:
			vaguer := &api.Site{ID: site.ID, Kind: "ais", Lat: site.Lat, Lon: site.Lon, RangeM: site.RangeM, MinSigmaM: 300}
			p.apply(0, nowMs, sector.Record{Act: &api.Act{ID: "1", Kind: api.PutSite, Site: vaguer, EffectMs: milliseconds(25)}})
			p.apply(1, nowMs, sector.Record{Mail: &sector.Mail{Standings: p.sectors[0].Roll().Standings()}})
		}
	}
	for second, vague := range map[float64]bool{24: false, 25: true} {
		if track := cutAt(p.cuts[1], second, sector.FinalRevision).Tiles[0].Tracks()[0]; (track.Cov[0] >= 300*300) != vague {
			t.Errorf("in the east's final of second %v, the variance is %.0f", second, track.Cov[0])
		}
	}
}

func TestNewRulesStillSayThatMailWasMissed(t *testing.T) {
	for name, stopped := range map[string]stall{"long before they began": {1, 15, 35}, "as they began": {1, 35, 50.5}} {
		p := newPair(borderedCoast(), promptly)
		p.stalls = []stall{stopped}
		p.sail(0, 50)
		for index, s := range p.sectors {
			p.cuts[index] = append(p.cuts[index], s.Release()...)
		}
		p.sail(50, 70)
		if final, _ := cutAt(p.cuts[1], 55, sector.FinalRevision).Tiles[0].Picture(); final.MissedMs == 0 {
			t.Errorf("letters were missed %s, and a later final does not say so", name)
		}
	}
}
