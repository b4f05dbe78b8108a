package node

import (
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/sector"
)

func TestStatusWarnsOfLimitsFarAboveASitesTraffic(t *testing.T) {
	terms := map[string]sector.Terms{
		"busy": {Limits: sector.DefaultLimits}, "quiet": {Limits: sector.DefaultLimits}, "held": {Limits: api.Limits{Reports: 1000}},
	}
	sent := func(perSecond int) gateway.Traffic {
		return gateway.Traffic{Counts: api.Counts{Accepted: 7200 * perSecond}}
	}
	one := census.Return{Up: 2 * time.Hour, Traffic: map[string]gateway.Traffic{"busy": sent(1500), "quiet": sent(20), "held": sent(1)}}
	if got := warnOfLooseLimits(terms, []census.Return{one, one}); len(got) != 1 || !strings.Contains(got[0], "1, such as quiet, which sends 40 ") {
		t.Errorf("the warnings are %q", got)
	}
	if got := warnOfLooseLimits(terms, []census.Return{one, {Up: time.Minute}}); got != nil {
		t.Errorf("with a node that has only just started, the warnings are %q", got)
	}
}
