package promises

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// The last final of the old rules waits for the east. They end at 30 s, so mail that comes after that cannot have changed it.
func TestAFinalThatWaitsAsItsRulesEndIsRecomputedWithoutLaterMail(t *testing.T) {
	const startMs = 1_800_000_000_000
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1, Sites: []coast.Site{
		{ID: "east", Lat: 50.5, Lon: 0.5}, {ID: "west", Lat: 50.5, Lon: -0.5},
	}})
	watermark := func(loggedMs, throughMs int64) sector.Logged {
		complete := sector.Span{ThroughMs: startMs + throughMs}
		return sector.Logged{LoggedMs: startMs + loggedMs, Mail: &sector.Mail{Watermark: &sector.Watermark{From: "s2", Letters: complete, Notices: complete}}}
	}
	digestWithMailAt := func(loggedMs int64) any {
		r := newRecord(layout, startMs, shelfFor(t))
		r.endMs = startMs + 60_000
		r.changes = []api.Changes{{Changes: []api.Change{{ReceivedMs: startMs + 29_500, Act: api.Act{Kind: api.NewRules, EffectMs: startMs + 20_000}}}}, {}}
		c := newRecomputation(r, 0)
		c.addMail(0, []sector.Logged{watermark(0, 18_000), watermark(loggedMs, 19_000)})
		c.feedUntil(startMs + 31_000)
		_ = c.drawing.Wait() // none fails
		digest, _ := c.digests.Load(pictureName{"r01", startMs + 19_000, sector.FinalRevision})
		return digest
	}
	if prompt, inTime, tooLate := digestWithMailAt(29_100), digestWithMailAt(29_900), digestWithMailAt(30_200); prompt != inTime || tooLate == inTime || tooLate == nil {
		t.Errorf("the digest is %v with prompt mail, %v with mail just in time, and %v without", prompt, inTime, tooLate)
	}
}
