package node

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestSitesAreDescribedFromEveryNodesReturn(t *testing.T) {
	const nowMs = 100_000
	c := coast.Coast{Sites: []coast.Site{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}}
	heard := func(ms int64) gateway.Traffic {
		return gateway.Traffic{LastHeardMs: ms, Counts: api.Counts{Accepted: 1}}
	}
	described := describeSites(c, nil, []census.Return{{
		Traffic: map[string]gateway.Traffic{"a": heard(1), "b": heard(nowMs), "c": heard(nowMs - 11_000)},
		Audits:  []api.SiteAudit{{Site: "a", Suspect: true, Evidence: 2}, {Site: "b", Evidence: 2, SharesWith: []string{"a"}}},
	}, {
		Traffic: map[string]gateway.Traffic{"a": heard(nowMs)}, // it has failed over
		Audits:  []api.SiteAudit{{Site: "a", Evidence: 9}, {Site: "b", Suspect: true, Reason: "biased", Evidence: 9, SharesWith: []string{"c"}}},
	}}, nowMs)

	var got string
	for _, s := range described.Sites {
		got += fmt.Sprintf("%s %s %d %v; ", s.ID, s.State, s.Counts.Accepted, s.SharesWith)
	}
	if wanted := "a ok 2 [b]; b suspect 1 [a c]; c silent 1 [b]; d silent 0 []; "; got != wanted {
		t.Errorf("got  %s\nwant %s", got, wanted)
	}
	if groups := fmt.Sprint(described.Groups); groups != "[[a b c]]" || described.Sites[1].Reason != "biased" {
		t.Errorf("the groups are %s, and b's reason is %q", groups, described.Sites[1].Reason)
	}
}

func TestASiteSaysWhyNothingThatItSendsCounts(t *testing.T) {
	const nowMs = 100_000
	site := Site{Traffic: gateway.Traffic{LastHeardMs: nowMs - 11_000, LastRefusalMs: nowMs - 500, LastRefusal: "late: too old"}}
	if site.judge(sector.Terms{}.Standing, nowMs); site.State != "silent" || site.Reason != "nothing that it sends counts (late: too old)" {
		t.Errorf("it is %s: %s", site.State, site.Reason)
	}
}
