package sitelog

import (
	"testing"

	"coastpic/api"
)

func TestDaysAreKeptApartThroughARestartAndSilenceHasNoDelay(t *testing.T) {
	dir := t.TempDir()
	for i, s := range []Sample{{"ok", 900, api.SiteAudit{}}, {"ok", 100, api.SiteAudit{RangeOffsetM: 10}}, {"suspect", 300, api.SiteAudit{RangeOffsetM: 30}}, {"silent", 9999, api.SiteAudit{}}} {
		log := Log{Dir: dir}
		if err := log.Add(2*DayMs+5000*int64(i-1), map[string]Sample{"radar": s}); err != nil || log.Save() != nil {
			t.Fatal("the sample was not saved", err)
		}
	}
	days := Fullest([][]api.SiteDay{(&Log{Dir: dir}).Days("radar", 0, 2*DayMs+1)}, 2*DayMs+20_000)
	if len(days) != 2 || days[0].DelayMs != 900 || days[1].DelayMs != 200 || days[1].RangeOffsetM != 20 || days[1].Seconds["unknown"] != 5 {
		t.Errorf("the days are %+v", days)
	}
}
