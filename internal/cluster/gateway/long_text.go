package gateway

import (
	"errors"
	"time"

	"coastpic/api"
)

// The log and history keep refused reports too, and the sector's limits bound only those that it accepts. So text beyond what
// an ordinary report has is tightly rationed. It is charged before it is logged, and given back unless it is refused for good.
const (
	ordinaryTextBytes      = 96
	longTextBytesPerSecond = 32 << 10
	longTextCredit         = 40 * time.Second
	// A site may repeat this many times as much while it can still count, as it must after its answers were lost.
	repeatsShare = 8
)

var errLongText = errors.New("this site has sent too much long text that has not been accepted: see its verdicts, and send this scan again later")

func costOfLongText(report *api.Report) time.Duration {
	return time.Duration(max(0, report.TextBytes()-ordinaryTextBytes)) * time.Second / longTextBytesPerSecond
}

// textRation is what one scan's long text is charged to.
type textRation struct {
	owed    *debt
	repeats *debt // nil for a backlog
}

// longTextRation gives a backlog a smaller ration of its own: it is never accepted, and must not keep out the scans
// that can still count, which would then join it.
func (l *lane) longTextRation(late bool) textRation {
	if late {
		return textRation{&l.lateLongText, nil}
	}
	return textRation{&l.longText, &l.repeatedLongText}
}

// pay charges for a scan, or says why it must be sent again.
func (r textRation) pay(scan *api.Scan) error {
	var cost time.Duration
	for i := range scan.Tracks {
		cost += costOfLongText(&scan.Tracks[i])
	}
	credit := longTextCredit
	if r.repeats == nil {
		credit /= 2
	}
	if cost > 0 && r.owed.over(credit) {
		return errLongText
	}
	r.owed.add(cost)
	return nil
}

// settle gives back what a site must not pay for. It is told to send again what has no verdict, and cannot know whether that
// will be a duplicate. So while such repeats can still count, they go to a larger ration, for as long as that lasts.
func (r textRation) settle(report *api.Report, verdict api.Verdict) {
	switch cost := costOfLongText(report); {
	case cost == 0:
	case verdict == api.Accepted, verdict == api.Retry:
		r.owed.add(-cost)
	case verdict == api.Duplicate && r.repeats != nil && !r.repeats.over(longTextCredit):
		r.repeats.add(cost / repeatsShare)
		r.owed.add(-cost)
	}
}
