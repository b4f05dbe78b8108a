package credential

import (
	"encoding/json"
	"testing"

	"coastpic/api"
)

func TestAReleaseThatKnowsNoScopesFindsNoRoleInAScopedCredential(t *testing.T) {
	issued := Issue(Credential{Role: Console, Scope: &api.Scope{}}, 1)
	facts := Facts(issued.Credential)
	var earlier struct{ Role Role }
	if err := json.Unmarshal(facts[0].Value, &earlier); err != nil || (Credential{Role: earlier.Role}).Check() == nil {
		t.Errorf("it reads the role %q: %v", earlier.Role, err)
	}
	table := NewTable(nil)
	table.Learn(facts)
	if c, _, err := table.Identify(issued.Token, 2); err != nil || c.Role != Console || c.Scope == nil {
		t.Errorf("this release reads %+v: %v", c, err)
	}
}
