package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// reportsPerRecord keeps a record well under the log's limit, and one huge scan from holding a log up.
const reportsPerRecord = 2048

// deliver logs a scan in its site's home sector, and adds every report's verdict to ack.
// It returns why the scan does not show that its site watches its waters now, or nil if it does.
func (g *Gateway) deliver(from *site, ration textRation, home int, scan *api.Scan, limit time.Duration, ack *api.Acknowledgement) (uncounted error) {
	if scan == nil {
		return errNoneAccepted
	}
	untimely := checkTimely(g.logs.NowMs() - scan.TimeMs)
	logging, stopLogging := context.WithTimeout(g.logs.Reach(), limit)
	defer stopLogging()
	time.Sleep(g.departures.wait(&from.passenger, g.logs.NowMs()))
	if g.ClockDoubtMs != nil {
		ack.ClockDoubtMs = g.ClockDoubtMs()
	}
	if len(scan.Tracks) == 0 {
		// It says that the site still watches its waters. It has no verdicts.
		if _, err := g.logs.Judge(logging, home, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs}); err != nil {
			return fmt.Errorf("%s: %w: %w", api.Retry, err, errEmptyUnlogged)
		}
		return untimely
	}
	// In turn, so that of two reports with one label it is the first that stands.
	for reports := range slices.Chunk(scan.Tracks, reportsPerRecord) {
		judgements, err := g.judge(logging, home, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: reports})
		if err != nil {
			retryAll(labelsOf(reports), fmt.Errorf("send it again, to another node if you can: %w", err), ack)
			for i := range reports {
				ration.settle(&reports[i], api.Retry)
			}
			continue
		}
		for i, judgement := range judgements {
			ack.Add(reports[i].Label, judgement.Verdict(), judgement.Reason())
			ration.settle(&reports[i], judgement.Verdict())
		}
	}
	return whyUncounted(ack, untimely)
}

// whyUncounted takes the verdicts on a scan, and what is wrong with its time.
func whyUncounted(ack *api.Acknowledgement, untimely error) error {
	switch {
	case ack.Counts.Accepted > 0:
		return nil
	case ack.Counts.Duplicate > 0: // perhaps its first answer was lost, with the node that took it
		return untimely
	}
	return errNoneAccepted
}

// judge follows a site whose home divides while its scan is on the way. This node may hear of that a moment after the sector has.
func (g *Gateway) judge(ctx context.Context, home int, scan *api.Scan) ([]sector.Judgement, error) {
	const lookEvery = 10 * time.Millisecond
	judgements, err := g.logs.Judge(ctx, home, scan)
	for len(judgements) > 0 && judgements[0].Moved() && sleep.For(ctx, lookEvery) {
		if now, _ := g.logs.Home(scan.Site); now != home {
			home = now
			judgements, err = g.logs.Judge(ctx, home, scan)
		}
	}
	return judgements, err
}

// deliverCalls logs a scan's calls for help. They have no verdicts, so after an error the whole scan must be sent again.
func (g *Gateway) deliverCalls(from *lane, home int, scan *api.Scan, ack *api.Acknowledgement) error {
	if len(scan.Calls) > 0 && !from.calls.AllowN(time.Now(), len(scan.Calls)) {
		return errManyCalls
	}
	// Reports come again each second, so those beyond their own ration need not hold up the scan.
	unsound := sector.CallsOfUnsound(g.bounds, scan)
	for i := range unsound {
		if !from.unsound.Allow() {
			unsound = unsound[:i]
			break
		}
	}
	calls := sector.CallsOf(scan, unsound...)
	if calls == nil {
		return nil
	}
	logging, stopLogging := context.WithTimeout(g.logs.Reach(), answerWithin)
	defer stopLogging()
	judgements, err := g.logs.Judge(logging, home, calls)
	if err != nil {
		from.calls.AllowN(time.Now(), -len(scan.Calls)) // or an outage would use up the rations
		from.unsound.AllowN(time.Now(), -len(unsound))
		return fmt.Errorf("the scan's calls may not be saved: send it again, to another node if you can: %w", err)
	}
	for _, judgement := range judgements {
		ack.CallsRefused = judgement.Reason()
	}
	return nil
}

// deliverBearings logs a scan's bearings, and adds every one's verdict to ack.
func (g *Gateway) deliverBearings(from *site, home int, scan *api.Scan, ack *api.Acknowledgement) {
	sound := sector.BearingsOf(scan, ack)
	if sound == nil {
		return
	}
	from.noteBearings(g.logs.NowMs())
	judgements, err := []sector.Judgement(nil), errManyBearings
	if from.bearings.AllowN(time.Now(), len(sound.Bearings)) { // the log and history hold those that the sector refuses, too
		logging, stopLogging := context.WithTimeout(g.logs.Reach(), answerWithin)
		defer stopLogging()
		judgements, err = g.judge(logging, home, sound)
	}
	for i, b := range sound.Bearings {
		if err != nil {
			ack.Add(b.Label, api.Retry, "send it again, to another node if you can: "+err.Error())
		} else {
			ack.Add(b.Label, judgements[i].Verdict(), judgements[i].Reason())
		}
	}
}

var (
	errNoneAccepted  = errors.New("none of its reports was accepted")
	errEmptyUnlogged = errors.New("the empty scan was not logged, so send it to another node if you can")
)

func checkTimely(ageMs int64) error {
	switch {
	case ageMs > sector.LateAfterMs:
		return fmt.Errorf("%s: the scan came %d s after its time", api.Late, ageMs/1000)
	case ageMs < -sector.FutureMs:
		return fmt.Errorf("%s: the scan came %d s before its time", api.Invalid, -ageMs/1000)
	}
	return nil
}

func labelsOf(reports []api.Report) []string {
	labels := make([]string, len(reports))
	for i := range reports {
		labels[i] = reports[i].Label
	}
	return labels
}

func retryAll(labels []string, why error, ack *api.Acknowledgement) {
	ack.Refused = slices.Grow(ack.Refused, len(labels))
	reason := why.Error()
	for _, label := range labels {
		ack.Add(label, api.Retry, reason)
	}
}
