package credential

import (
	"encoding/json"

	"coastpic/internal/directory"
)

// scoped stands in the directory for the role of a credential with a scope. A release that knows no scopes would pass over the field,
// and show everything. It knows no such role either, and so refuses the token.
const scoped Role = "scoped"

// Facts returns credentials as the directory holds them.
func Facts(credentials ...Credential) (facts []*directory.Fact) {
	for _, c := range credentials {
		f := &directory.Fact{Kind: directory.Credential, Key: c.key()}
		if c.Scope != nil {
			c.Role = scoped
		}
		f.Value, _ = json.Marshal(c) // it has only strings and numbers
		if c.Revoked {
			f.Rank = directory.Revoked
		}
		if c.IsSignIn() {
			f.ForgetMs = c.ExpiresMs
		}
		facts = append(facts, f)
	}
	return facts
}

// Learn enters the credentials among some of the directory's facts.
func (t *Table) Learn(facts []*directory.Fact) {
	imported := false
	for _, f := range facts {
		var c Credential
		if f.Kind == directory.Credential && json.Unmarshal(f.Value, &c) == nil {
			c.Revoked = f.Rank == directory.Revoked // one node's word is enough for that rank, so it must never let anybody in
			if c.Role == scoped && c.Scope != nil {
				c.Role = Console
			}
			t.Enter(c)
		}
		imported = imported || f.Kind == directory.Imported && f.Key == FormerLog
	}
	if imported {
		t.imported.Store(true)
	}
}
