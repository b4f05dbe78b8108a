package sector_test

import (
	"fmt"
	"testing"

	"coastpic/internal/sector"
)

func TestRulesChangeOnceAndOnlyWhereThereIsASnapshot(t *testing.T) {
	const startMs = 100 * sector.StretchMs
	tick := func(ms int64) logEntry { return logEntry{stampMs: startMs + ms} }
	announce := func(ms int64, rules string, atOnce bool) logEntry {
		return logEntry{startMs + ms, sector.Announce(rules, sector.Change{StretchMs: startMs, AtOnce: atOnce})}
	}
	for name, c := range map[string]struct {
		entries []logEntry
		want    string
	}{
		"at the end of the stretch":     {[]logEntry{announce(3000, "b", false), announce(4000, "c", false), tick(14_500), tick(15_100), tick(29_600), tick(30_100)}, "b at 15100;"},
		"an outage skips its last cut":  {[]logEntry{announce(3000, "b", false), tick(14_100), tick(29_600), tick(30_100)}, ""},
		"after its last cut":            {[]logEntry{tick(14_500), announce(14_400, "b", false), tick(15_100)}, ""},
		"at once, by two replicas":      {[]logEntry{announce(3000, "b", true), announce(3010, "b", true), tick(14_500), announce(15_100, "b", true)}, "b at 3000;"},
		"the last old replica is lost":  {[]logEntry{announce(3000, "b", false), announce(6000, "b", true), tick(14_500), tick(15_100)}, "b at 6000;"},
		"an earlier release's handover": {[]logEntry{{startMs + 3000, sector.Record{Rules: "restart b"}}, tick(14_500), tick(15_100)}, ""},
	} {
		var s sector.Succession
		var got []byte
		for _, entry := range c.entries {
			if announcement, changed := s.Read(entry.stampMs, must(sector.DecodeRecord(entry.record.Append(nil)))); changed {
				got = fmt.Appendf(got, "%s at %d;", announcement.Announced(), entry.stampMs-startMs)
			}
		}
		if string(got) != c.want {
			t.Errorf("%s: the changes are %q, want %q", name, got, c.want)
		}
	}
}
