package replica

import (
	"maps"
	"testing"

	"coastpic/internal/region"
)

func TestAReportGoesHomeOnlyWithAMajorityThatRemembers(t *testing.T) {
	objects := region.Objections{0: 1}
	for name, test := range map[string]struct {
		votes   []vote
		upheld  region.Objections
		decided bool
	}{
		"one vote":               {[]vote{{}}, nil, false},
		"two votes":              {[]vote{{}, {}}, nil, true},
		"a tie":                  {[]vote{{}, {Objections: objects}}, objects, true},
		"outvoted":               {[]vote{{}, {Objections: objects}, {}}, nil, true},
		"not by the forgetful":   {[]vote{{StartMs: 5}, {Objections: objects, ReadMs: 6}, {StartMs: 5}}, objects, true},
		"behind a restart":       {[]vote{{StartMs: 5}, {ReadMs: 4}}, nil, false},
		"read up to the restart": {[]vote{{StartMs: 5}, {ReadMs: 5}}, nil, true},
	} {
		if upheld, decided := count(test.votes, 2); !maps.Equal(upheld, test.upheld) || decided != test.decided {
			t.Errorf("%s: %v, %v", name, upheld, decided)
		}
	}
}
