package migrate_test

// Package released, among the trials, starts whole clusters on the folders that these tests take files from.

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/migrate"
	"coastpic/internal/sector"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// stage is one node's folder, and a log.
type stage struct {
	migrate.Folder
	cluster string
	layout  *coast.Layout
	entries []table.Entry
	said    strings.Builder
}

func newStage(dir string) *stage {
	s := &stage{layout: twoRadars}
	s.Folder = migrate.Folder{Node: "n1", DataDir: dir, HistoryDir: archive.In(dir), Logger: slog.New(slog.NewTextHandler(&s.said, nil))}
	s.Cluster = func() (string, bool) { return s.cluster, true }
	return s
}

func released(t *testing.T, name string) *stage {
	dir := t.TempDir()
	must(exec.Command("tar", "-xzf", "../trial/released/testdata/"+name+".tar.gz", "-C", dir, "./cluster/n1/data").Output())
	s := newStage(filepath.Join(dir, "cluster/n1/data"))
	note, _ := os.ReadFile(filepath.Join(s.HistoryDir, "s1", "cluster")) // format 2 has none
	cluster, _ := shelf.CutSum(note)
	s.cluster = string(cluster)
	return s
}

func (s *stage) log(stampMs int64, record sector.Record) {
	s.entries = append(s.entries, table.Entry{Sequence: uint64(len(s.entries) + 1), StampMs: stampMs, Record: record})
}

func (s *stage) read(fromMs int64, _ func(string) bool, show func(table.Entry) bool) error {
	for _, entry := range s.entries {
		if entry.StampMs >= fromMs && !show(entry) {
			break
		}
	}
	return nil
}

const laterMs = 1_900_000_000_000

// convert logs the node's files twice, as one does that is restarted.
func (s *stage) convert(checkpoint []byte) archive.Remains {
	defer func(before []table.Entry) { s.entries = before }(s.entries)
	for _, record := range slices.Repeat(must(s.Leftovers("s1")), 2) {
		s.log(laterMs, must(sector.DecodeRecord(record.Append(nil))))
	}
	return must(s.Convert("s1", checkpoint, 1, s.read))
}

// The handover in testdata was cut at this time, on this coast.
const handedMs = 1_800_000_044_500

var twoRadars = coast.NewLayout(coast.Coast{
	Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, Sites: []coast.Site{{ID: "a", Kind: coast.Radar, Lat: 50, Lon: -1.1, RangeM: 30_000}},
})

func withHandover(t *testing.T, replacements ...string) *stage {
	s := newStage(t.TempDir())
	var packed bytes.Buffer
	zipped := gzip.NewWriter(&packed)
	must(strings.NewReplacer(replacements...).WriteString(zipped, string(must(os.ReadFile("testdata/handover.json")))))
	must(0, zipped.Close())
	must(0, os.Mkdir(filepath.Join(s.DataDir, "handover"), 0o700))
	must(0, os.WriteFile(filepath.Join(s.DataDir, "handover", "s1.json.gz"), packed.Bytes(), 0o600))
	return s
}

func reportAt(label string, lon float64) api.Report {
	return api.Report{Label: label, Existence: 0.99, State: api.State{Lat: 50, Lon: lon, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
}

// sail has site a report three of the handover's vessels, from 30 s before it to 20 s after, and returns the last live cut.
func (s *stage) sail() (last *sector.Cut) {
	for nowMs := int64(handedMs - 30_500); nowMs < handedMs+20_000; nowMs += 1000 {
		s.log(nowMs+200, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{reportAt("1", -1.07), reportAt("2", -1), reportAt("4", -0.93)}}})
	}
	state := must(sector.Open(s.layout, 0, s.convert(nil).Snapshot))
	for _, entry := range s.entries {
		for _, cut := range state.Apply(entry.StampMs, entry.Record).Cuts {
			if cut.Prepare(); cut.Watched() {
				last = cut
			}
		}
	}
	return last
}

func idsOf(cut *sector.Cut) (ids []string) {
	for _, track := range cut.LiveTracks() {
		ids = append(ids, track.ID)
	}
	return ids
}

func TestTheFirstFormOfHandoverIsStillRead(t *testing.T) {
	s := withHandover(t)
	last := s.sail()
	terms := must(sector.Open(twoRadars, 0, s.convert(nil).Snapshot)).Sites().Terms()
	watch, _ := last.Watch()
	got := fmt.Sprintln(idsOf(last), terms[1].Limits.Reports, terms[2].Standing,
		watch.Raised[0].ID, watch.Raised[0].EndedMs, watch.Notes(alerts.Now)[0].Text, watch.Zones(alerts.Now)[0].ID)
	if want := "[033TQDM7 N2FZSXF7 N5JZNH53] 77 quarantined JYSAVXE2XG 0 board her z\n"; got != want {
		t.Errorf("got %s, not %s", got, want)
	}
	if !strings.Contains(s.said.String(), "ids=1 of=4") {
		t.Errorf("one vessel has no report left, and it says %q", &s.said)
	}
}

func TestIDsStayWithTheirVesselsThoughTheCoastFileNumbersItsSitesOtherwise(t *testing.T) {
	s, edited := withHandover(t), twoRadars.Coast
	edited.Sites = slices.Insert(slices.Clone(edited.Sites), 0, coast.Site{ID: "0", Kind: coast.Radar, Lat: 50, Lon: -1.05, RangeM: 30_000})
	s.layout = coast.NewLayout(edited)
	got, want := s.sail().LiveTracks(), withHandover(t).sail().LiveTracks()
	if len(got) != 3 || !slices.EqualFunc(got, want, func(a, b api.Track) bool { return a.ID == b.ID && a.Sources[0].Label == b.Sources[0].Label }) {
		t.Errorf("the tracks are %+v, and not %+v", got, want)
	}
}

func TestAMooredShipIsShownThoughTheHandoverHasNoReports(t *testing.T) {
	s, ship := withHandover(t, `"b", "kind": "radar"`, `"b", "kind": "ais"`), reportAt("3", -1.2)
	ship.MMSI = 235_000_001
	s.log(handedMs-200_000, sector.Record{Scan: &api.Scan{Site: "b", TimeMs: handedMs - 200_000, Tracks: []api.Report{ship}}})
	if ids := idsOf(s.sail()); !slices.Contains(ids, "W8RHW4YV") {
		t.Errorf("the ids are %v", ids)
	}
}

func TestAMergeThatDoesNotSayWhereItsVesselsWereIsEndedAndNamed(t *testing.T) {
	s := withHandover(t, `"pending":`, `"rulings": [{"act": "old merge", "from_ms": 1800000010000, "parts": [
		[{"site": "a", "label": "1", "time_ms": 1800000030000}], [{"site": "a", "label": "2", "time_ms": 1800000030000}]]}], "pending":`)
	if ids := idsOf(s.sail()); len(ids) != 3 || !strings.Contains(s.said.String(), "old merge") {
		t.Errorf("the ids are %v, and it says %q", ids, &s.said)
	}
}

func TestJottedVerdictsAndAlertsAreCarried(t *testing.T) {
	s := withHandover(t)
	for dir, notes := range map[string][]string{
		"verdicts": {`{"sequence":1,"stamp_ms":7,"runs":[{"verdict":"late","reports":2}]}`, `{"sequence":2,"stamp_ms":9,"runs":[{"verdict":"late","reports":1}]}`},
		"alerts":   {`{"through_ms":1800000050000,"alerts":[{"id":"LATER","kind":"lost","raised_ms":1800000049000,"ended_ms":1800000050000}]}`},
	} {
		var page []byte
		for _, note := range notes {
			page = fmt.Appendf(page, "\n%08x %s", crc32.ChecksumIEEE([]byte(note)), note)
		}
		must(0, os.Mkdir(filepath.Join(s.DataDir, "handover", dir), 0o700))
		must(0, os.WriteFile(filepath.Join(s.DataDir, "handover", dir, "s1"), append(page, "\n0000 {torn"...), 0o600))
	}
	s.log(7, sector.Record{})
	s.log(8, sector.Record{}) // an admit has given up the record that had this sequence
	remains := s.convert(nil)
	raised := must(remains.Snapshot.Read()).Watch.Raised
	if len(remains.Verdicts) != 1 || !slices.Equal(remains.Verdicts[1], []api.Verdict{api.Late, api.Late}) || len(raised) != 2 || raised[1].ID != "LATER" {
		t.Errorf("the verdicts are %v, and there are %d alerts", remains.Verdicts, len(raised))
	}
}

// The program of rules 89 wrote the file, after a zone had been drawn about a moored ship, a note put on that, and a site added.
func TestWhatPeopleDidIsReadFromACheckpoint(t *testing.T) {
	s, checkpoint := newStage(t.TempDir()), must(os.ReadFile("testdata/fusion-89.checkpoint"))
	state := must(s.convert(checkpoint).Snapshot.Read())
	zones, notes, raised := state.Watch.Zones(alerts.Now), state.Watch.Notes(alerts.Now), state.Watch.Alerts(alerts.Now)
	if len(zones) != 1 || len(notes) != 1 || notes[0].Text != "hailed" || len(raised) == 0 || len(state.Sites.Histories) != 2 {
		t.Errorf("there are %d sites, the zones %+v, the notes %+v and the alerts %+v", len(state.Sites.Histories), zones, notes, raised)
	}
	if len(must(s.Watch(checkpoint)).Alerts(alerts.Now)) != 1 {
		t.Error("its past alerts cannot be listed")
	}
}

func TestAnotherClustersTracksAreNotBelieved(t *testing.T) {
	marked := released(t, "format-3-killed")
	own := len(marked.convert(nil).Pictures)
	if marked.cluster = "another"; own == 0 || len(marked.convert(nil).Pictures) > 0 {
		t.Errorf("its own cluster takes %d pictures, and another takes some too", own)
	}
	unmarked, other := released(t, "format-2-stopped"), withHandover(t)
	other.HistoryDir = unmarked.HistoryDir
	if own, taken := len(unmarked.convert(nil).Pictures), len(other.convert(nil).Pictures); own == 0 || taken > 0 || !strings.Contains(other.said.String(), "this cluster's") {
		t.Errorf("of a file that names no cluster, its own takes %d pictures, and another %d", own, taken)
	}
}

func TestAnotherClustersBookmarkIsNotLogged(t *testing.T) {
	s := released(t, "format-3-killed")
	own := len(must(s.Leftovers("s1")))
	if s.cluster = "another"; len(must(s.Leftovers("s1"))) != own-1 {
		t.Errorf("its own cluster logs %d files, and another not one fewer", own)
	}
}

func TestADamagedFileOfTracksIsNeitherBelievedNorFatal(t *testing.T) {
	for _, c := range [][2]string{{"format-2-stopped", "unsealed.tracks"}, {"format-3-stopped", "unsealed.tracks"}, {"format-3-killed", "pages/*"}} {
		t.Run(c[0], func(t *testing.T) {
			t.Parallel()
			s := released(t, c[0])
			sound := s.convert(nil).Pictures
			path := slices.Max(must(filepath.Glob(filepath.Join(s.HistoryDir, "s1", c[1]))))
			content := must(os.ReadFile(path))
			for _, name := range []string{"unsealed.tracks", "pages", "bookmark"} {
				must(0, os.RemoveAll(filepath.Join(s.HistoryDir, "s1", name)))
			}
			must(0, os.MkdirAll(filepath.Dir(path), 0o700))
			for at := range content {
				damaged := slices.Clone(content)
				damaged[at] ^= 1 << (at % 8)
				must(0, os.WriteFile(path, damaged, 0o600))
				for _, p := range s.convert(nil).Pictures {
					if !slices.ContainsFunc(sound, p.Equal) {
						t.Errorf("with byte %d of %d of %v changed, it believes a picture that was never shown", at, len(content), c)
						break
					}
				}
			}
		})
	}
}
