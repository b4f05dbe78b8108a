package load

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
)

// lateScans measures the promise of revisions as a site would: from its acknowledgement until a console that reads
// every revision is sent a picture that names the scan as a source. It follows the scans that such a console looks at.
type lateScans struct {
	mutex    sync.Mutex
	view     coast.Bounds
	consoles []int
	bySecond map[int64][]*followedScan // by the first second that may show them
}

type followedScan struct {
	site    string
	timeMs  int64
	savedMs int64         // when it was answered, or 0
	shownMs map[int]int64 // by console; 0 if revision 0 had it
}

func secondOf(timeMs int64) int64 { return (timeMs + 999) / 1000 * 1000 }

// follow returns nil for a scan that is out of view, or is followed already.
func (l *lateScans) follow(scan *api.Scan) *followedScan {
	inView := func(r api.Report) bool { return r.Existence >= 0.9 && l.view.Contains(r.Lat, r.Lon) }
	if len(l.consoles) == 0 || !slices.ContainsFunc(scan.Tracks, inView) {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	secondMs := secondOf(scan.TimeMs)
	if slices.ContainsFunc(l.bySecond[secondMs], func(s *followedScan) bool { return s.site == scan.Site }) {
		return nil
	}
	s := &followedScan{site: scan.Site, timeMs: scan.TimeMs, shownMs: map[int]int64{}}
	l.bySecond[secondMs] = append(l.bySecond[secondMs], s)
	return s
}

func (l *lateScans) answered(s *followedScan, ack *api.Acknowledgement, atMs int64) {
	if s != nil && ack.Counts.Accepted+ack.Counts.Duplicate > 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		s.savedMs = atMs
	}
}

func (l *lateScans) shown(console int, e client.Event, atMs int64) {
	if e.Revision == 0 {
		atMs = 0
	}
	for _, s := range l.unshown(console, e.TimeMs) {
		if names(e.JSON, s.site, s.timeMs) {
			l.mutex.Lock()
			s.shownMs[console] = atMs
			l.mutex.Unlock()
		}
	}
}

func (l *lateScans) unshown(console int, secondMs int64) []*followedScan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.bySecond[secondMs]), func(s *followedScan) bool {
		_, shown := s.shownMs[console]
		return shown
	})
}

// names reports whether a picture has a source from a scan. To decode 50 MB a second for each console would make the load itself late.
func names(picture []byte, site string, timeMs int64) bool {
	ofTime, ofSite := fmt.Appendf(nil, `%d,"weight"`, timeMs), fmt.Appendf(nil, `"site":%q`, site)
	for {
		before, after, found := bytes.Cut(picture, ofTime)
		if !found {
			return false
		}
		if bytes.Contains(before[bytes.LastIndexByte(before, '{')+1:], ofSite) {
			return true
		}
		picture = after
	}
}

// settle returns the delays of the scans that were saved too late for revision 0, up to a second, and forgets them.
func (l *lateScans) settle(throughMs int64) (delays Delays) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for secondMs, scans := range l.bySecond {
		if secondMs > throughMs {
			continue
		}
		for _, s := range scans {
			for _, console := range l.consoles {
				s.tally(console, &delays)
			}
		}
		delete(l.bySecond, secondMs)
	}
	return delays
}

func (s *followedScan) tally(console int, delays *Delays) {
	switch shownMs, shown := s.shownMs[console]; {
	case s.savedMs < secondOf(s.timeMs):
	case !shown:
		delays.Missed++
	case shownMs != 0:
		delays.add(max(0, shownMs-s.savedMs), 1)
	}
}
