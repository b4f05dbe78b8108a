package directory

import (
	"fmt"
	"testing"

	"coastpic/api"
)

func TestCompactingKeepsTheMembersOnlyOfListsThatCanStillStand(t *testing.T) {
	var s State
	for k := range 50 {
		list := &api.List{ID: fmt.Sprint(min(k, 1)), MMSI: make([]uint32, 10_000)}
		s = s.With(0, Record{Act: &api.Act{ID: fmt.Sprint(k), Kind: api.PutList, Operation: api.Operation{List: list}}})
	}
	var whole []string
	for _, e := range s.Compact(0, s.Newest()).Entries {
		if len(e.Act.List.MMSI) > 0 {
			whole = append(whole, e.Act.ID)
		}
	}
	if got := fmt.Sprint(whole); got != "[0 38 39 40 41 42 43 44 45 46 47 48 49]" || len(s.Entries[1].Act.List.MMSI) == 0 {
		t.Errorf("these have members: %s", got)
	}
}
