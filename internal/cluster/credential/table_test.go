package credential

import (
	"strings"
	"testing"
	"time"
)

const dayMs = int64(24 * time.Hour / time.Millisecond)

func TestARevokedTokenNeverReturns(t *testing.T) {
	issued := Issue(Credential{Role: Site, Site: "radar"}, 0)
	revoked := issued.Credential
	revoked.Revoked = true

	table := NewTable([]Credential{issued.Credential})
	c, valid, err := table.Identify(issued.Token, 0)
	if err != nil || c.Site != "radar" {
		t.Fatalf("got %+v, %v", c, err)
	}
	if _, _, err := table.Identify(issued.SHA256, 0); err == nil {
		t.Error("the stored hash served as a token")
	}
	table.Enter(revoked)
	table.Enter(issued.Credential)
	if _, _, err := table.Identify(issued.Token, 0); err == nil || valid.Err() == nil {
		t.Error("the token, or its open stream, outlived the revocation")
	}
	if _, _, err := NewTable([]Credential{revoked, issued.Credential}).Identify(issued.Token, 0); err == nil {
		t.Error("a revocation that came first was lost")
	}
}

func TestATokenLastsAYearAndIsWarnedOfForAMonth(t *testing.T) {
	issued := Issue(Credential{Role: Console}, 0)
	table := NewTable([]Credential{issued.Credential})
	if _, _, err := table.Identify(issued.Token, 365*dayMs-1); err != nil {
		t.Error(err)
	}
	if _, _, err := table.Identify(issued.Token, 365*dayMs); err == nil || !strings.Contains(err.Error(), "expired at 1971-01-01") {
		t.Errorf("after a year: %v", err)
	}
	for day, want := range map[int64]bool{334: false, 335: true, 400: true} {
		if issued.NeedsReplacing(day*dayMs) != want {
			t.Errorf("on day %d, the warning should be %v", day, want)
		}
	}
}

func TestOnlyExpiredSignInsAreForgotten(t *testing.T) {
	table := NewTable([]Credential{Issue(Credential{Role: Console, ExpiresMs: 1}, 0).Credential})
	for day := range int64(100) {
		table.Enter(Issue(Credential{Role: Operator, Subject: "17", ExpiresMs: (day + 2) * dayMs}, day*dayMs).Credential)
	}
	if all := table.List(); len(all) != 3 {
		t.Errorf("the table should hold the token and two sign-ins: %+v", all)
	}
}

func TestASignInFromTheFutureCostsNoOther(t *testing.T) {
	nowMs := time.Now().UnixMilli()
	signIn := func(atMs int64) Issued {
		return Issue(Credential{Role: Console, Subject: "17", ExpiresMs: atMs + dayMs}, atMs)
	}
	before, ahead, after := signIn(nowMs), signIn(nowMs+30*dayMs), signIn(nowMs)
	table := NewTable([]Credential{before.Credential, ahead.Credential, after.Credential})
	if _, _, err := table.Identify(ahead.Token, nowMs); err == nil {
		t.Error("a sign-in for one day lasts 31")
	}
	for _, issued := range []Issued{before, after} {
		if _, _, err := table.Identify(issued.Token, nowMs); err != nil {
			t.Error(err)
		}
	}
}

func TestATokenIsRedactedAlsoWhenItIsCutShortOrEscaped(t *testing.T) {
	issued := Issue(Credential{Role: Console}, 0)
	if got := Redact("/v1/credentials/" + issued.Token + "?x"); got != "/v1/credentials/(token "+issued.ID+")?x" {
		t.Error(got)
	}
	for _, text := range []string{issued.Token[:40], "Bearer%20" + strings.Replace(issued.Token, "_", "%5F", 1)} {
		if got := Redact(text); strings.Contains(got, issued.Token[3:20]) {
			t.Error(got)
		}
	}
}
