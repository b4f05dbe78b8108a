package live_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// The western radar sees a vessel 14 km within the eastern sector. Evidence of that place has "the reports" of it (docs/operators.md).
func TestEvidenceHasTheReportsOfItsAreaFromEverySector(t *testing.T) {
	t.Parallel()
	parted := sound
	parted.SitesPerSector = 1
	c := rig.Start(t, parted, 3)
	fromMs := time.Now().UnixMilli()
	for _, site := range []string{"west", "east"} {
		scan := scanAt(site, time.Now().UnixMilli())
		scan.Tracks = scan.Tracks[:1]
		scan.Tracks[0].Lat, scan.Tracks[0].Lon = 50.25, 0.2
		if counts := post(t, c.Client(c.SiteTokens[site]), scan); counts.Accepted+counts.Duplicate != 1 {
			t.Fatalf("%s got %+v", site, counts)
		}
	}
	time.Sleep(8 * time.Second)
	file := c.Get(0, fmt.Sprintf("/v1/evidence?bbox=0.15,50.2,0.25,50.3&from_ms=%d&to_ms=%d", fromMs, time.Now().UnixMilli()))
	reports := must(fs.ReadFile(must(zip.NewReader(bytes.NewReader(file), int64(len(file)))), "reports.jsonl"))
	for _, site := range []string{"west", "east"} {
		if !bytes.Contains(reports, fmt.Appendf(nil, `"site":%q`, site)) {
			t.Errorf("the evidence lacks the accepted report of %s", site)
		}
	}
}

// docs/alerts.md: making the files again "is what rules out a forgery". An inquiry comes weeks later, and perhaps after an upgrade.
// verify may then pass the file, or say that an upgrade (or other rules) keep it from comparing the pictures. It must not call it false.
func TestGenuineEvidenceIsNotCalledFalseUnderANewProgram(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 1)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	fromMs := thisSecondMs()
	traffic.awaitMore(t, 4*3)
	toMs := thisSecondMs()
	final(t, c, 0, "r01", toMs)
	file := filepath.Join(t.TempDir(), "evidence.zip")
	writeFile(t, file, c.Get(0, fmt.Sprintf("/v1/evidence?bbox=-0.5,50,0.5,50.5&from_ms=%d&to_ms=%d", fromMs, toMs)))
	coastpic(t, "verify", "--evidence", file, "--cluster", c.Dir)

	awaitSealedStretch(t, c, 0)
	upgrade(c, program, syscall.SIGTERM, 0)
	c.AwaitReady(0)
	said, err := exec.Command(program, "verify", "--evidence", file, "--cluster", c.Dir).CombinedOutput()
	if err != nil && !regexp.MustCompile(`\b(upgrade|rules)\b`).Match(said) {
		t.Errorf("of the same file, verify now says:\n%s", said)
	}
}

// The area ends 200 m short of the seam that then becomes a border.
func TestGenuineEvidenceIsNotCalledFalseAfterADivision(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	verified := func() (file string) {
		file = filepath.Join(t.TempDir(), "evidence.zip")
		nowMs := thisSecondMs()
		writeFile(t, file, c.Get(0, fmt.Sprintf("/v1/evidence?bbox=-0.2,50.2,-0.003,50.3&from_ms=%d&to_ms=%d", nowMs-8000, nowMs)))
		coastpic(t, "verify", "--evidence", file, "--cluster", c.Dir)
		return file
	}
	traffic.awaitMore(t, 4*6)
	before := verified()
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	awaitSectors(t, c, 2, 0, 1, 2)
	traffic.awaitMore(t, 4*5)
	verified() // across the division
	coastpic(t, "verify", "--evidence", before, "--cluster", c.Dir)
}
