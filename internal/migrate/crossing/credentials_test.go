package crossing_test

import (
	"testing"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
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
	_, err = mirror.Backup(nil, dir, directory.Of(credential.Facts(crossed...)...))
	if err != nil {
		t.Fatal(err)
	}
	kept, err := mirror.ReadCopy(dir)
	if err != nil {
		t.Fatal(err)
	}
	l := credential.NewTable([]credential.Credential{bad, good})
	l.Learn(kept.Facts)
	if _, _, err := l.Identify("bad", 0); err == nil || l.Revoked(good) {
		t.Errorf("after the crossing: %+v", l.List())
	}
	if _, err := crossing.RevokedIn("coastpic: no node could answer"); err == nil {
		t.Error("an error was taken for an empty list")
	}
}
