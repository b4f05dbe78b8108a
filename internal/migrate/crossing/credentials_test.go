package crossing_test

import (
	"log/slog"
	"testing"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/migrate/crossing"
)

func TestWhatTheFirstVersionRevokedStaysRevoked(t *testing.T) {
	bad, good := credential.Of("bad", credential.Credential{Role: credential.Console}), credential.Of("good", credential.Credential{Role: credential.Site, Site: "radar"})
	crossed, err := crossing.RevokedIn("ID  ROLE  SITE  STATE  ISSUED  NOTE\n" +
		bad.ID + "  console  -  revoked  -  from set-up\n" + good.ID + "  site  radar  valid  -  never revoked\n")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	_, err = credential.Backup(nil, dir, crossed...)
	if err != nil {
		t.Fatal(err)
	}
	l := credential.OpenLedger(dir, []credential.Credential{bad, good}, slog.New(slog.DiscardHandler))
	if _, _, err := l.Identify("bad", 0); err == nil || l.Revoked(good) {
		t.Errorf("after the crossing: %+v", l.List())
	}
	if _, err := crossing.RevokedIn("coastpic: no node could answer"); err == nil {
		t.Error("an error was taken for an empty list")
	}
}
