package setup

import (
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
)

func TestSettingUpAgainKeepsATokenAndItsExpiryUntilItExpires(t *testing.T) {
	dir, start := t.TempDir(), time.Now()
	adminAfter := func(age time.Duration) credential.Credential {
		_, credentials, err := keepTokens(dir, coast.Coast{}, start.Add(age))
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
