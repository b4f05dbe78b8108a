// Package score holds pictures against the truth of a simulated run. internal/trial/score/README.md defines each measure.
//
// A track is matched to the vessel that fed its sources, by the simulator's record. Matching by
// distance would hide the very errors that matter: it pairs an overconfident track with whichever
// vessel is near, or with none.
//
// The scorer streams. It keeps the last seconds' reports and pictures, and sums.
package score

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/truth"
)

// OracleNoise is the density of the white acceleration with which the references predict, in m²/s³.
// journal/scoring.md says how it was chosen.
const OracleNoise = 0.05

// Options adjust a Scorer. The zero value scores revision 0 and the final of every second.
type Options struct {
	FromMs, UntilMs int64   // the first and last seconds that count; 0 for no bound
	SkipFinals      bool    // for a client that watches revision 0 alone
	SkipTimeline    bool    // and GOSPA, for a sweep, which shows neither
	Between         bool    // a revision in between is scored too: RevisionBetween says which
	Examples        int     // how many of the worst cases of each defect to describe
	Follow          []int32 // vessels to describe at every second
	OracleNoise     float64 // 0 for OracleNoise
}

// Scorer scores one run. Its methods may be called from any goroutine. It keeps what it is given,
// which must not change afterwards, except for arrivals, which it copies.
type Scorer struct {
	mutex     sync.Mutex
	options   Options
	sites     []*site
	sitesByID map[string]*site
	truths    []*truth.Second // not yet scored, in order
	startMs   int64
	scoredMs  int64
	newestMs  int64 // of any scan saved, by its site's clock
	madeMs    int64 // the last second in which a scan was made
	graders   []*grader
	remote    *remoteGrader
	audits    siteAudits
	result    Result
}

// New returns a scorer for a run on a coast.
func New(layout *coast.Layout, run truth.Run, options Options) *Scorer {
	options.OracleNoise = cmp.Or(options.OracleNoise, OracleNoise)
	options.UntilMs = cmp.Or(options.UntilMs, math.MaxInt64)
	s := &Scorer{options: options, startMs: run.StartMs, sitesByID: map[string]*site{}, result: Result{Scenario: run.Scenario, Seed: run.Seed, Drawn: run.Drawn}}
	for _, described := range layout.Coast.Sites {
		one := &site{Site: described, byName: map[string]*label{}, origins: map[int64]*madeScan{}}
		s.sites, s.sitesByID[described.ID] = append(s.sites, one), one
	}
	for _, known := range run.Sites {
		if one := s.sitesByID[known.ID]; one != nil {
			one.truth = known
			for _, fault := range known.Faults {
				s.result.Troubles.noteFault(fault)
			}
		}
	}
	s.graders, s.remote = []*grader{newGrader(s, firstRevision)}, newRemoteGrader(layout.Coast.Sites)
	if !options.SkipFinals {
		s.graders = append(s.graders, newGrader(s, finalRevision))
	}
	if options.Between {
		s.graders = append(s.graders, newGrader(s, revisionsBetween))
	}
	return s
}

// Truth gives the next second of truth. It must come before any arrival of the scans that it describes.
func (s *Scorer) Truth(second *truth.Second) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.truths = append(s.truths, second)
	for i := range second.Scans {
		if one := s.sitesByID[second.Scans[i].Site]; one != nil {
			one.noteOrigins(&second.Scans[i], second.TimeMs)
			s.madeMs = second.TimeMs
		}
	}
	for i := range second.Vessels {
		s.result.Troubles.noteVessel(&second.Vessels[i])
	}
}

// Arrival gives a scan and the answer to it, in any order. Against a live cluster, ReceivedMs is
// when the answer came: the latest that the reports can have been logged.
func (s *Scorer) Arrival(arrival *api.Arrival, ack *api.Acknowledgement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if one := s.sitesByID[arrival.Scan.Site]; one != nil {
		if one.Kind == coast.Remote {
			s.remote.save(arrival, ack)
		} else {
			one.save(arrival, ack)
		}
		if ack.Counts.Accepted > 0 || one.Kind == coast.Remote {
			s.newestMs = max(s.newestMs, arrival.Scan.TimeMs)
		}
	}
}

// Picture gives one region's picture, with its sources. Repeats do no harm, and revisions that are
// not scored are passed over. It is an error if its second has been scored.
func (s *Scorer) Picture(picture *api.Picture) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if picture.TimeMs <= s.scoredMs {
		return fmt.Errorf("a picture of region %s for %d came after that second was scored: give pictures in the order of their cuts",
			picture.Region, picture.TimeMs)
	}
	picture = s.remote.keep(picture)
	for _, g := range s.graders {
		g.keep(picture)
	}
	return nil
}

// Audit gives what one region made of the sites at one final second.
func (s *Scorer) Audit(timeMs int64, audits []api.SiteAudit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timeMs > s.scoredMs {
		s.audits.keep(timeMs, audits)
	}
}

// ScoreThrough scores the seconds up to a time. Their pictures and audits must all have been
// given, and the arrivals until 10 s after it. A region without a picture has missed its vessels.
func (s *Scorer) ScoreThrough(timeMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scoreThrough(timeMs)
}

// Finish scores what is left, up to the last scan, and returns the result.
func (s *Scorer) Finish() *Result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scoreThrough(math.MaxInt64)
	result := s.result
	for _, g := range s.graders {
		g.result.Examples = g.examples.worst
		result.Revisions = append(result.Revisions, g.result)
	}
	result.Sites = s.audits.score(s.sites)
	if s.remote != nil {
		result.Remote = s.remote.result
	}
	return &result
}

func (s *Scorer) scoreThrough(timeMs int64) {
	for len(s.truths) > 0 && s.truths[0].TimeMs <= min(timeMs, s.newestMs, s.madeMs) {
		second := s.truths[0]
		s.truths[0], s.truths = nil, s.truths[1:]
		counts := second.TimeMs >= s.options.FromMs && second.TimeMs <= s.options.UntilMs
		inParallel(len(s.graders), 1, func(from, _ int) { s.graders[from].grade(second, counts) })
		s.remote.grade(second, counts)
		s.audits.grade(second.TimeMs, s.sites, counts)
		if (second.TimeMs-s.startMs)%forgetEveryMs == 0 {
			inParallel(len(s.sites), 1, func(from, _ int) { s.sites[from].forget(second.TimeMs) })
		}
		s.scoredMs = second.TimeMs
		if counts {
			s.result.Seconds++
		}
	}
}

// inParallel calls work on runs of at most batch indices, which together make up [0, count).
func inParallel(count, batch int, work func(from, to int)) {
	starts := make(chan int, count/batch+1)
	for from := 0; from < count; from += batch {
		starts <- from
	}
	close(starts)
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(starts)) {
		workers.Go(func() {
			for from := range starts {
				work(from, min(from+batch, count))
			}
		})
	}
	workers.Wait()
}
