package replica

import (
	"slices"
	"testing"

	"coastpic/internal/region"
)

func TestOnlyAHandoverThatIsLoggedIsLeftAloneByTheOtherReplicas(t *testing.T) {
	sets := startSets(t, halved, []*witness{{}, {}, {}})
	await(t, "every replica", func() bool { return sets[0].Current(0) && sets[1].Current(0) && sets[2].Current(0) })
	const nowhere = 99
	send := func(to int) handoverID {
		handover := &region.Handover{To: to, TimeMs: sets[0].NowMs()/1000*1000 + 1000, MMSIs: []uint32{235000001}}
		sets[0].local(0).handOverAfter(t.Context(), 0, region.Part{Region: to, Record: region.Record{Handover: handover}})
		return handoverID{to, handover.TimeMs}
	}
	lost := send(nowhere)
	var logged []handoverID
	await(t, "the others to hear of a handover", func() bool {
		logged = append(logged, send(1))
		return slices.ContainsFunc(logged, sets[1].local(0).handed.has) && slices.ContainsFunc(logged, sets[2].local(0).handed.has)
	})
	if sets[1].local(0).handed.has(lost) {
		t.Error("a handover that was never logged is said to have been")
	}
}
