package client

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/api/compact"
)

// MostPartReports is how many reports a part of a scan should have at most. That is some 50 kB when packed.
const MostPartReports = 1000

// Fit returns the scans to post in place of one, on a link that may be too thin for it. Call it once for each scan, as that is made,
// and post all the parts at once. To send one again, send that part as it is.
//
// While answers come promptly, the reports are as they were given. While they are slow, the reports are rounded, which widens their
// covariances by about 3%, and they then go as differences, in a fifth of the bytes. If that is still too much, the parts are small
// and take turns, so that each vessel is sent less often. Those that miss their turn wait, until the time given to [Client.PostUntil].
// A track that seems only predicted stays exact, since rounding would hide the signs of that. Give it SeenMs to save those bytes.
// Reports that ask for help have parts of their own on a slow link, which go before the others.
func (c *Client) Fit(scan *api.Scan) (parts []*api.Scan) {
	const fewReports = 8 // which take no more than a request's head
	link := c.window.judgeLink()
	add := func(reports []api.Report, calls []api.Call) {
		part := *scan
		part.Tracks, part.Calls, part.Bearings, part.Thinned = reports, calls, nil, link.thinned
		parts = append(parts, &part)
	}
	if len(scan.Calls)+len(scan.Bearings) > 0 || len(scan.Tracks) == 0 {
		add(nil, scan.Calls)
		parts[0].Bearings = scan.Bearings
	}
	var callers, rounded, exact []api.Report
	coasts := c.coasting.note(scan)
	for k, report := range scan.Tracks {
		fits := link.slow && len(scan.Tracks) > fewReports && !coasts[k]
		if fits {
			report, fits = compact.RoundReport(&report, scan.TimeMs)
		}
		switch {
		case link.slow && asksForHelp(report):
			callers = append(callers, report)
		case fits:
			rounded = append(rounded, report)
		default:
			exact = append(exact, report)
		}
	}
	for reports := range slices.Chunk(callers, partReports(len(callers), roundedBytes, link.windowBytes)) {
		add(reports, nil)
	}
	if link.windowBytes > 0 {
		c.turns.order(rounded, scan.TimeMs)
		c.turns.order(exact, scan.TimeMs)
	}
	for reports := range slices.Chunk(rounded, partReports(len(rounded), roundedBytes, link.windowBytes)) {
		add(reports, nil)
	}
	exactReports := MostPartReports
	if link.slow {
		exactReports = partReports(len(exact), exactBytes, link.windowBytes)
	}
	for reports := range slices.Chunk(exact, exactReports) {
		add(reports, nil)
	}
	return parts
}

func asksForHelp(r api.Report) bool { return api.AsksForHelp(r.MMSI, r.Status) }

// coasting tells which tracks may be only predicted.
type coasting struct {
	mu     sync.Mutex
	labels compact.Coasting
}

func (c *coasting) note(scan *api.Scan) []bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	coasts := make([]bool, len(scan.Tracks))
	for k := range scan.Tracks {
		coasts[k] = c.labels.MayCoast(&scan.Tracks[k], scan.TimeMs)
	}
	return coasts
}

// A report takes about this much of the link.
const roundedBytes, exactBytes = 10, 50

// partReports gives parts of like size, of which about three fill the window.
func partReports(reports, reportBytes, windowBytes int) int {
	const inWindow, leastBytes, mostParts = 3, 1200, 16
	most := MostPartReports
	if windowBytes > 0 {
		most = min(most, max(max(windowBytes/inWindow, leastBytes)/reportBytes, reports/mostParts))
	}
	parts := 1 + (reports-1)/most
	return max(1, (reports+parts-1)/parts)
}

// turns remembers when each label was last sent, so that those that have waited longest go first.
type turns struct {
	mu      sync.Mutex
	sentMs  map[string]int64 // the time of its newest scan that has set out
	sweptMs int64
}

const longestWaitMs = 1<<turnBits - 1

// order puts the reports in the order of their turns.
func (t *turns) order(reports []api.Report, timeMs int64) {
	// A new label has no greater claim than this, or a sea of clutter would keep the vessels waiting.
	const newcomerMs, forgetAfterMs = 3000, 600_000
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sentMs == nil || timeMs < t.sweptMs { // the clock was set back
		t.sentMs, t.sweptMs = map[string]int64{}, timeMs
	}
	if timeMs-t.sweptMs > forgetAfterMs/10 {
		maps.DeleteFunc(t.sentMs, func(_ string, sentMs int64) bool { return timeMs-sentMs > forgetAfterMs })
		t.sweptMs = timeMs
	}
	for _, r := range reports {
		if _, known := t.sentMs[r.Label]; !known {
			t.sentMs[strings.Clone(r.Label)] = timeMs - newcomerMs
		}
	}
	slices.SortStableFunc(reports, func(a, b api.Report) int { return cmp.Compare(t.sentMs[a.Label], t.sentMs[b.Label]) })
}

// rankOf puts calls first, then the newest scans, and of those the part whose vessels have waited longest.
// A part of reports that all ask for help passes for newer than any other, for as long as it can count.
func (t *turns) rankOf(scan *api.Scan) int64 {
	if len(scan.Calls) > 0 {
		return urgent
	}
	timeMs := scan.TimeMs
	if len(scan.Tracks) > 0 && !slices.ContainsFunc(scan.Tracks, func(r api.Report) bool { return !asksForHelp(r) }) {
		timeMs += tooSlow.Milliseconds()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var waitedMs, count int64
	for k := range scan.Tracks {
		if sentMs, known := t.sentMs[scan.Tracks[k].Label]; known {
			waitedMs, count = waitedMs+min(max(0, scan.TimeMs-sentMs), longestWaitMs), count+1
		}
	}
	return min(timeMs, urgent>>turnBits-1)<<turnBits + waitedMs/max(1, count)
}

func (t *turns) noteSettingOut(scan *api.Scan) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for k := range scan.Tracks {
		label := scan.Tracks[k].Label
		if sentMs, known := t.sentMs[label]; known && sentMs < scan.TimeMs {
			t.sentMs[strings.Clone(label)] = scan.TimeMs
		}
	}
}
