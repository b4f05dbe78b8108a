package client

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

// Fit returns the scans to post in place of one, on a link that may be too thin for it. Call it once for each scan, as that is made,
// and post all the parts at once. To send one again, send that part as it is.
//
// While answers come promptly, the reports are as they were given. While they are slow, the reports are rounded, which widens their
// covariances by about 3%, and they then go as differences, in a fifth of the bytes. If that is still too much, the parts are small
// and take turns, so that each vessel is sent less often. Those that miss their turn wait, until the time given to [Client.PostUntil].
func (c *Client) Fit(scan *api.Scan) (parts []*api.Scan) {
	const fewReports = 8 // which take no more than a request's head
	link := c.window.pace(scan.TimeMs)
	if len(scan.Tracks) <= fewReports {
		return []*api.Scan{scan}
	}
	groups := make([][]api.Report, c.sent.partsFor(len(scan.Tracks), link.narrow)+1)
	for _, report := range scan.Tracks {
		// A label stays in one part, so that each part has a base.
		group := int(crc32.ChecksumIEEE([]byte(report.Label)) % uint32(len(groups)-1))
		if link.slow {
			var rounded bool
			if report, rounded = compact.RoundReport(&report, scan.TimeMs); !rounded {
				group = len(groups) - 1
			}
		}
		groups[group] = append(groups[group], report)
	}
	if len(scan.Calls) > 0 {
		parts = append(parts, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Calls: scan.Calls})
	}
	for _, reports := range groups {
		if len(reports) > 0 {
			slices.SortStableFunc(reports, func(a, b api.Report) int { return strings.Compare(a.Label, b.Label) })
			parts = append(parts, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: reports, Untimed: scan.Untimed, Thinned: link.thinned})
		}
	}
	return parts
}

// sent remembers the parts of recent scans. A part is known by its first few labels, so it outlasts the loss of some.
type sent struct {
	mu      sync.Mutex
	parts   int // of each scan
	byLabel map[string]lastPart
}

type lastPart struct {
	setOut time.Time
	base   *compact.Part // the newest that a node has answered
	node   string
}

func firstReports(scan *api.Scan) []api.Report { return scan.Tracks[:min(len(scan.Tracks), 6)] }

// partsFor changes its answer only when it must, since every label is then sent whole.
func (s *sent) partsFor(reports int, narrow bool) int {
	most := 1000 // some 50 kB, unrounded
	if narrow {
		most = 100 // about a packet
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if reports > s.parts*most || 3*reports < s.parts*most {
		s.parts = 1 + reports*5/4/most
	}
	return s.parts
}

// waited returns how long ago a part with a scan's labels last set out.
func (s *sent) waited(scan *api.Scan) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	waited := time.Minute
	for _, r := range firstReports(scan) {
		waited = min(waited, time.Since(s.byLabel[r.Label].setOut))
	}
	return waited
}

// baseFor returns the newest part with a scan's labels that a node has answered, or nil.
func (s *sent) baseFor(scan *api.Scan, node string) (base *compact.Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range firstReports(scan) {
		if last := s.byLabel[r.Label]; last.node == node && (base == nil || last.base.TimeMs > base.TimeMs) {
			base = last.base
		}
	}
	return base
}

func (s *sent) update(scan *api.Scan, change func(*lastPart)) {
	const manyLabels = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.byLabel) > manyLabels {
		maps.DeleteFunc(s.byLabel, func(_ string, last lastPart) bool { return time.Since(last.setOut) > time.Minute })
	}
	for _, r := range firstReports(scan) {
		last := s.byLabel[r.Label]
		change(&last)
		s.byLabel[strings.Clone(r.Label)] = last
	}
}

func (s *sent) noteSettingOut(scan *api.Scan) {
	s.update(scan, func(last *lastPart) { last.setOut = time.Now() })
}

func (s *sent) noteAnswer(scan *api.Scan, part *compact.Part, node string) {
	s.update(scan, func(last *lastPart) {
		if last.node != node || last.base.TimeMs < part.TimeMs {
			last.base, last.node = part, node
		}
	})
}

// forget drops a base that its node no longer holds.
func (s *sent) forget(base *compact.Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byLabel, func(_ string, last lastPart) bool { return last.base == base })
}
