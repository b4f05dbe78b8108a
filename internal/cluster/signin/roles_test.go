package signin

import (
	"strings"
	"testing"

	"coastpic/internal/cluster/credential"
)

func TestGroupsAsKeycloakAndEntraGiveThem(t *testing.T) {
	roles := Roles{Operators: []string{"watch-officers"}}
	if person, err := roles.credentialFor("17", claims{"groups": []any{"/watch-officers"}}); err != nil || person.Role != credential.Operator {
		t.Errorf("a group's path gave %q, %v", person.Role, err)
	}
	for want, c := range map[string]claims{
		"gave: /guests/watch-officers, 5d1c-77": {"groups": []any{"/guests/watch-officers", "5d1c-77"}},
		"too many groups":                       {"_claim_names": map[string]any{"groups": "src1"}},
		"gave none":                             {},
	} {
		if _, err := roles.credentialFor("17", c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v, which should say %q", c, err, want)
		}
	}
}
