package credential

import (
	"encoding/json"

	"coastpic/internal/directory"
)

// Facts returns credentials as the directory holds them.
func Facts(credentials ...Credential) (facts []*directory.Fact) {
	for _, c := range credentials {
		f := &directory.Fact{Kind: directory.Credential, Key: c.key()}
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
			t.Enter(c)
		}
		imported = imported || f.Kind == directory.Imported && f.Key == FormerLog
	}
	if imported {
		t.imported.Store(true)
	}
}
