package credential

import (
	"encoding/json"
	"testing"

	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/pki/pkitest"
)

func TestACredentialTakesTheWordOfTwoNodes(t *testing.T) {
	nodes := pkitest.Identities(t, "n1", "n2", "drained")
	drained := revoked(OfName(AuthorityOf(nodes[2].Certificate()), "drained"))
	viewer, forged := Issue(Credential{Role: Console}, 1), Issue(Credential{Role: Admin}, 1)
	promoted := viewer.Credential
	promoted.Role = Admin
	says := func(node int, credentials ...Credential) testimony {
		return testimony{snapshot{Through: 7, Credentials: credentials}, nodes[node].Certificate()}
	}
	liar := says(2, forged.Credential, forged.Credential, promoted)
	for name, test := range map[string]struct {
		heard []testimony
		sure  bool
		known int
	}{
		"the drained node alone":    {[]testimony{liar}, false, 0},
		"it and one other":          {[]testimony{liar, says(0, viewer.Credential, drained)}, false, 0},
		"it and one that is behind": {[]testimony{liar, says(0, viewer.Credential)}, true, 0},
		"all three":                 {[]testimony{liar, says(0, viewer.Credential, drained), says(1, viewer.Credential, drained)}, true, 2},
	} {
		l := OpenLedger(t.TempDir(), nil, quiet)
		l.witnesses = 2
		found, _ := l.weigh(test.heard)
		c, _, _ := l.Identify(viewer.Token, 1)
		if found.sure != test.sure || len(l.List()) != test.known || c.Role == Admin || l.has(forged.ID) {
			t.Errorf("%s: %+v, and the table has %+v", name, found, l.List())
		}
	}
}

func TestANodeWithoutAReplicaIsBelievedOnlyOfRevocations(t *testing.T) {
	nodes := pkitest.Identities(t, "n1", "n2")
	viewer, forged := Issue(Credential{Role: Console}, 1), Issue(Credential{Role: Admin}, 1)
	said := snapshot{Credentials: []Credential{revoked(viewer.Credential), forged.Credential}}
	for _, ready := range []bool{false, true} {
		l := OpenLedger(t.TempDir(), []Credential{viewer.Credential}, quiet)
		l.witnesses = 2
		l.ready.Store(ready)
		found, _ := l.weigh([]testimony{{said, nodes[0].Certificate()}, {said, nodes[1].Certificate()}})
		if found.sure || l.has(forged.ID) || l.Revoked(viewer.Credential) != ready {
			t.Errorf("ready %v: %+v, and the table has %+v", ready, found, l.List())
		}
	}
}

func TestAReplyCountsOnlyForItsQuestionAndItsCluster(t *testing.T) {
	own, foreign := pkitest.Identities(t, "n1")[0], pkitest.Identities(t, "n1")[0]
	l := OpenLedger(t.TempDir(), nil, quiet)
	l.identity = own
	counts := func(signer *pki.Identity, inbox string) bool {
		answered := []byte(`{"through":7}`)
		signature, err := signer.Sign(pollPurpose, signedPart(inbox, nil, answered))
		must(t, err)
		text, err := json.Marshal(reply{answered, signature})
		must(t, err)
		_, sound := l.check(text, "inbox", nil)
		return sound
	}
	if !counts(own, "inbox") || counts(own, "an earlier one") || counts(foreign, "inbox") {
		t.Error("a sound reply was refused, or another was taken")
	}
}

func TestTablesSendEachOtherLittleMoreThanTheirDifference(t *testing.T) {
	var all []Credential
	for range 1000 {
		all = append(all, Issue(Credential{Role: Console}, 1).Credential)
	}
	behind, ahead := NewTable(all), NewTable(all)
	ahead.Enter(0, revoked(all[0]))
	news := ahead.differing(behind.summary(1), 1)
	if behind.Enter(0, news...); len(news) > 100 || !behind.Revoked(all[0]) || ahead.differing(behind.summary(1), 1) != nil {
		t.Errorf("%d credentials were sent, or the tables still differ", len(news))
	}
}
