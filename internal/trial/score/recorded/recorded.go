// Package recorded scores what a build's fuse command makes of real recordings. They have no record
// of which vessel fed each report, so each kind has its own way to tell: see autoferry.go and ais.go.
package recorded

import (
	"context"
	"fmt"
	"os"
	"slices"

	"coastpic/api"
	"coastpic/internal/recording"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/feed"
)

// Names lists the trials.
var Names = []string{"autoferry", "solent-ais", "danish-ais", "australian-ais"}

// Outcome is a trial's figures, and a line for each defect that was counted.
type Outcome struct {
	score.Sheet
	Cases []Case
}

// Case is one defect of one vessel at one second.
type Case struct{ Heading, Text string }

func (o *Outcome) note(r revision, defect score.Defect, format string, values ...any) {
	o.Cases = append(o.Cases, Case{fmt.Sprintf("%s: %s", r.name, defect), fmt.Sprintf(format, values...)})
}

// Score runs one trial. The seed picks the lines that AIS receivers lose.
func Score(ctx context.Context, name string, seed uint64, fuse feed.Fuser) (*Outcome, error) {
	if !slices.Contains(Names, name) {
		return nil, fmt.Errorf("there is no recording %q: give one of %q", name, Names)
	}
	dir, err := os.MkdirTemp("", "coastpic-score-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	t := trial{ctx, fuse, feed.PathsIn(dir), &Outcome{Sheet: score.Sheet{Scenario: name, Seed: seed}}}
	if _, isAIS := networks[name]; isAIS {
		return t.outcome, t.ais()
	}
	path, err := realdata.Path(realdata.Autoferry)
	if err != nil {
		return nil, err
	}
	return t.outcome, t.autoferry(path)
}

type trial struct {
	ctx     context.Context
	fuse    feed.Fuser
	paths   feed.Paths
	outcome *Outcome
}

// revision is revision 0 or the final of every second.
type revision struct {
	name   string
	final  bool
	tracks map[int64][]api.Track // by time, of all regions
}

// knownMs is the first time at which a revision can know of an arrival.
func (r revision) knownMs(arrival *api.Arrival) int64 {
	if r.final {
		return arrival.Scan.TimeMs
	}
	return max(arrival.Scan.TimeMs, arrival.ReceivedMs)
}

// pictures fuses the trial's recording.
func (t trial) pictures() ([]revision, error) {
	if err := t.fuse(t.ctx, t.paths); err != nil {
		return nil, err
	}
	pictures, err := readAll[api.Picture](t.paths.Pictures)
	first, final := revision{"revision 0", false, map[int64][]api.Track{}}, revision{"final", true, map[int64][]api.Track{}}
	for _, p := range pictures {
		if p.Revision == 0 {
			first.tracks[p.TimeMs] = append(first.tracks[p.TimeMs], p.Tracks...)
		}
		if p.Final {
			final.tracks[p.TimeMs] = append(final.tracks[p.TimeMs], p.Tracks...)
		}
	}
	return []revision{first, final}, err
}

func readAll[T any](path string) (entries []*T, err error) {
	reader, err := recording.Open[T](path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for entry, err := range reader.All() {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// dueAfterMs is how long a vessel is reported before it must be shown.
const dueAfterMs = 5000

// spell follows how long a vessel has been reported without a break.
type spell struct{ sinceMs int64 }

// isDue is called for each second in turn.
func (s *spell) isDue(timeMs int64, reported bool) bool {
	if !reported {
		s.sinceMs = 0
		return false
	}
	if s.sinceMs == 0 {
		s.sinceMs = timeMs
	}
	return timeMs-s.sinceMs >= dueAfterMs
}

// name follows the id under which a vessel is shown.
type name struct {
	id      string
	sinceMs int64
}

// follow takes a vessel's tracks, best first. If none has the id that it had, it returns the former name.
func (n *name) follow(timeMs int64, tracks []*api.Track) (former name, changed bool) {
	if len(tracks) == 0 || slices.ContainsFunc(tracks, func(t *api.Track) bool { return t.ID == n.id }) {
		return name{}, false
	}
	former, *n = *n, name{tracks[0].ID, timeMs}
	return former, former.id != ""
}

func describe(tracks []*api.Track) (text string) {
	for _, t := range tracks {
		text += fmt.Sprintf("\n  track %s at %.6f, %.6f, speed (%.1f, %.1f), variances (%.0f, %.0f), existence %.2f, flags %v, sources %v",
			t.ID, t.Lat, t.Lon, t.Ve, t.Vn, t.Cov[0], t.Cov[4], t.Existence, t.Flags, t.Sources)
	}
	return text
}
