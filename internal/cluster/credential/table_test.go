package credential

import "testing"

func TestARevokedTokenNeverReturns(t *testing.T) {
	issued := Issue(Credential{Role: Site, Site: "radar"})
	revoked := issued.Credential
	revoked.Revoked = true

	table := NewTable([]Credential{issued.Credential})
	c, valid, ok := table.Identify(issued.Token)
	if !ok || c.Site != "radar" {
		t.Fatalf("got %+v, %v", c, ok)
	}
	if _, _, ok := table.Identify(issued.SHA256); ok {
		t.Error("the stored hash served as a token")
	}
	table.Enter(revoked)
	table.Enter(issued.Credential)
	if _, _, ok := table.Identify(issued.Token); ok || valid.Err() == nil {
		t.Error("the token, or its open stream, outlived the revocation")
	}
	if _, _, ok := NewTable([]Credential{revoked, issued.Credential}).Identify(issued.Token); ok {
		t.Error("a revocation that came first was lost")
	}
}
