package region_test

import (
	"maps"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/region"
)

func TestARivalIsJudgedByTheRegionOfTheFirstClaim(t *testing.T) {
	layout := halvedCoast()
	route := func(report string) []region.Part {
		return must(region.Route(layout, &api.Scan{Site: "a", TimeMs: epochMs, Tracks: []api.Report{parseReport(report, 0)}}, &api.Acknowledgement{}))
	}
	first, rival, west := route("1,e=-9000"), route("1,e=9000"), region.New(layout, 0)
	var voter, restarted region.Register
	expect := func(when string, g *region.Register, parts []region.Part, want region.Objections) {
		t.Helper()
		if got := g.Enter(region.ClaimOf(parts), epochMs, []*region.Region{west, nil}); !maps.Equal(got, want) {
			t.Errorf("%s: the objections are %v, not %v", when, got, want)
		}
	}
	toWest := region.Objections{0: 0}
	expect("at first", &voter, first, nil)
	expect("before the first is logged", &voter, rival, toWest)
	expect("after a restart, before it is replayed", &restarted, rival, nil)
	var verdicts []api.Verdict
	for _, parts := range [][]region.Part{toWest.Redirect(rival), first, toWest.Redirect(rival)} {
		more, _ := west.Apply(epochMs, parts[0].Record)
		verdicts = append(verdicts, more...)
	}
	if !slices.Equal(verdicts, []api.Verdict{api.Retry, api.Accepted, api.Conflict}) {
		t.Errorf("the verdicts are %v", verdicts)
	}
	expect("once it is replayed", &restarted, rival, toWest)
	expect("the first again", &restarted, first, nil)
}

// Sent to another region, it would get retry for as long as no other claim came.
func TestARivalThatIsTooLateForAnyLogIsJudgedAtHome(t *testing.T) {
	claim := func(value, home uint32) region.Claim {
		return region.Claim{Site: "a", TimeMs: epochMs, Stakes: []region.Stake{{Value: value, Home: home}}}
	}
	var voter region.Register
	voter.Enter(claim(1, 0), epochMs, nil)
	if got := voter.Enter(claim(2, 1), epochMs+region.LateAfterMs, nil); len(got) != 1 {
		t.Errorf("while it could be accepted, the objections are %v", got)
	}
	if got := voter.Enter(claim(2, 1), epochMs+region.LateAfterMs+1000, nil); len(got) != 0 {
		t.Errorf("once it is late, the objections are %v", got)
	}
}
