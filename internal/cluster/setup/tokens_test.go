package setup

import (
	"slices"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
)

func TestSettingUpAgainKeepsATokenAndItsExpiryUntilItExpires(t *testing.T) {
	dir, start := t.TempDir(), time.Now()
	adminAfter := func(age time.Duration) credential.Credential {
		_, credentials, err := Plan{Dir: dir, RenewExpired: true}.keepTokens(coast.Coast{}, start.Add(age))
		if err != nil {
			t.Fatal(err)
		}
		return credentials[0]
	}
	first := adminAfter(0)
	if later := adminAfter(credential.Lifetime / 2); later != first {
		t.Errorf("%+v became %+v", first, later)
	}
	if renewed := adminAfter(credential.Lifetime); renewed.ID == first.ID || renewed.ExpiresMs <= first.ExpiresMs {
		t.Errorf("after a year, %+v became %+v", first, renewed)
	}
}

func TestOnlyTheAdministratorsTokenIsReplacedWhenThatIsAskedFor(t *testing.T) {
	dir := t.TempDir()
	first, _, errFirst := Plan{Dir: dir}.keepTokens(coast.Coast{}, time.Now())
	second, credentials, err := Plan{Dir: dir, Renew: []credential.Role{credential.Admin}}.keepTokens(coast.Coast{}, time.Now())
	if errFirst != nil || err != nil || second.AdminToken == first.AdminToken || second.ConsoleToken != first.ConsoleToken {
		t.Fatalf("%+v became %+v: %v, %v", first, second, errFirst, err)
	}
	if c, _, err := credential.NewTable(credentials).Identify(second.AdminToken, 0); err != nil || c.Role != credential.Admin {
		t.Errorf("the nodes would take the new token for %+v: %v", c, err)
	}
}

func TestNoTokenIsMadeUnaskedBesideARunningCluster(t *testing.T) {
	plan, c := Plan{Dir: t.TempDir()}, coast.Coast{Sites: []coast.Site{{ID: "radar"}}}
	_, first, errFirst := plan.keepTokens(c, time.Now())
	_, later, err := plan.keepTokens(c, time.Now().Add(2*credential.Lifetime))
	if errFirst != nil || err != nil || len(first) != 4 || !slices.Equal(first, later) {
		t.Errorf("%+v became %+v: %v, %v", first, later, errFirst, err)
	}
}
