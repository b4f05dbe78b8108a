package directory

import (
	"testing"

	"coastpic/api"
)

func TestAClaimedKeyIsTakenOnlyForAnotherRequestOrCaller(t *testing.T) {
	first := api.Act{ID: "key", Request: "acknowledge", Credential: "first"}
	state := State{}.With(0, Record{Facts: []*Fact{KeyFact(&first, 0)}})
	for _, c := range []struct {
		name, request, credential string
		taken                     bool
	}{
		{"a retry", "acknowledge", "first", false},
		{"a retry that an earlier release logged", "acknowledge", "", false},
		{"another caller", "acknowledge", "second", true},
		{"another request", "note", "first", true},
		{"another request that an earlier release logged", "note", "", true},
	} {
		if taken := state.KeyIsTaken(&api.Act{ID: first.ID, Request: c.request, Credential: c.credential}); taken != c.taken {
			t.Errorf("%s: taken is %v", c.name, taken)
		}
	}
}
