package gateway

import (
	"errors"
	"time"

	"coastpic/api"
)

// The log and history keep refused reports too, and the sector's limits bound only those that it accepts. So text beyond what
// an ordinary report has is tightly rationed. It is charged before it is logged, and given back once it is accepted.
const (
	ordinaryTextBytes      = 96
	longTextBytesPerSecond = 32 << 10
	longTextCredit         = 40 * time.Second
)

var errLongText = errors.New("this site has sent too much long text that has not been accepted: see its verdicts, and send this scan again later")

func costOfLongText(report *api.Report) time.Duration {
	return time.Duration(max(0, report.TextBytes()-ordinaryTextBytes)) * time.Second / longTextBytesPerSecond
}

// payForLongText charges for a scan, or says why it must be sent again. A backlog has a smaller ration of its own:
// it is never accepted, and must not keep out the scans that can still count, which would then join it.
func (l *lane) payForLongText(scan *api.Scan, late bool) error {
	var cost time.Duration
	for i := range scan.Tracks {
		cost += costOfLongText(&scan.Tracks[i])
	}
	owed, credit := &l.longText, longTextCredit
	if late {
		owed, credit = &l.lateLongText, longTextCredit/2
	}
	if cost > 0 && owed.over(credit) {
		return errLongText
	}
	owed.add(cost)
	return nil
}

func (l *lane) refundLongText(report *api.Report) {
	if cost := costOfLongText(report); cost > 0 {
		l.longText.add(-cost)
	}
}
