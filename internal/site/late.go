package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/fix"
	"coastpic/internal/remote"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A broadcast that is too old to be reckoned on is sent once, as it is, with its own time as fix_ms.

const (
	// A provider sends a satellite's whole pass at once. These many a second leave room, under the default limit, for as many from the backlog.
	lateFixesPerSecond = 10_000
	// A remote feed is not read while so many wait. Any other cannot be held up, and loses those beyond mostLateFixes.
	enoughLateFixes, mostLateFixes = 2 * lateFixesPerSecond, 200_000
)

// errSentLate is no refusal. But such a fix does not show that a receiver hears what is there now.
var errSentLate = errors.New("it is sent as a late fix")

// isLate reports whether a fix goes to the cluster as a late one.
func (a *agent) isLate(f *fix.Fix, nowMs int64) bool {
	_, broadcast := a.Format.reader.(*ais.Reader)
	ageMs := nowMs - f.TimeMs
	return broadcast && f.MMSI != 0 && !f.IsViaAIS() && !f.Ends && (ageMs > f.HoldMs || a.Format.remote && ageMs >= -fix.AheadMs)
}

// takeFix gives a fix to the plot, or keeps it as a late one.
func (a *agent) takeFix(f fix.Fix, nowMs int64) error {
	if !a.isLate(&f, nowMs) {
		return a.plot.hear(f, nowMs)
	}
	age := time.Duration(nowMs-f.TimeMs) * time.Millisecond
	switch live := a.plot.targets[f.Label]; {
	case nowMs-f.TimeMs > remote.KeptMs:
		return fmt.Errorf("target %s is stated for %v ago, and no fix is shown for over %d hours: check the feed's clock, and see --own-clock",
			f.Label, age, remote.KeptMs/3600_000)
	case live != nil && live.TimeMs >= f.TimeMs && live.couldHaveMade(&f):
		a.Format.reader.Omitted().Omit(fix.Superseded)
		return errSentLate
	case len(a.late) >= mostLateFixes:
		return errCrowded
	}
	report := f.Report
	if report.FixMs = f.TimeMs; f.UnseenMs > 0 {
		report.SeenMs = f.TimeMs - f.UnseenMs
	}
	if shorten(&report.State); ais.CallsForHelp(f.Status) {
		a.late = slices.Insert(a.late, 0, report)
	} else {
		a.late = append(a.late, report)
	}
	if a.Format.remote {
		a.tally.lateFixes.Add(1)
		return nil
	}
	a.tally.lateFixes.note("a fix is late, so its vessel is shown as remote. Only if the feed's clock is wrong, give --own-clock, "+
		"and for AIS that is slow by whole minutes --clock-behind", "mmsi", f.MMSI, "age", age.String())
	return errSentLate
}

// couldHaveMade reports whether an earlier fix may be the target's own, and not a namesake's.
func (t *target) couldHaveMade(f *fix.Fix) bool {
	const fastestMps, slackM = 25, 1000
	eastM, northM := fix.Offset(&f.State, &t.State)
	reachM := slackM + fastestMps*float64(t.TimeMs-f.TimeMs)/1000
	return eastM*eastM+northM*northM <= reachM*reachM
}

// lateReports returns those for the scan of some time. A vessel's second in one scan has another label.
func (a *agent) lateReports(timeMs int64) (reports []api.Report) {
	count := min(len(a.late), lateFixesPerSecond)
	var ahead []api.Report
	copies := make(map[uint32]int, count)
	for _, report := range a.late[:count] {
		if report.FixMs > timeMs {
			ahead = append(ahead, report)
			continue
		}
		report.Label = "late-" + strconv.Itoa(int(report.MMSI))
		if copies[report.MMSI]++; copies[report.MMSI] > 1 {
			report.Label += "-" + strconv.Itoa(copies[report.MMSI])
		}
		reports = append(reports, report)
	}
	a.late = append(a.late[count:], ahead...)
	return reports
}

// scanLate stores the late fixes that are due, in parts of their own, and reports whether there were any.
func (a *agent) scanLate(timeMs int64) bool {
	reports := a.lateReports(timeMs)
	if len(reports) == 0 {
		return false
	}
	for _, part := range a.fit(&api.Scan{TimeMs: timeMs, Tracks: reports}) {
		a.store(part)
	}
	return true
}

// storeLate stores all that still wait as the agent stops, each lot under a time of its own.
func (a *agent) storeLate(nowMs int64) {
	for a.scanLate(nowMs) {
		nowMs++
	}
}

func isOfLateFixes(scan *api.Scan) bool { return len(scan.Tracks) > 0 && scan.Tracks[0].FixMs != 0 }

// postLate gives a scan of late fixes a new time if an outage has made it too old to count. Its fixes keep theirs, so none counts twice.
func (a *agent) postLate(ctx context.Context, scan *api.Scan, until time.Time) error {
	if a.vocabulary.Load() < api.LateFixesVocabulary {
		question := &api.Scan{Site: scan.Site, TimeMs: time.Now().UnixMilli() - 2*sector.LateAfterMs} // too old to say that the waters are empty
		_, err := a.postCounted(ctx, question, until)
		if err != nil {
			return err
		}
	}
	if a.vocabulary.Load() < api.LateFixesVocabulary {
		return errors.New("the cluster would take late fixes for new ones: upgrade it")
	}
	return a.postInTime(ctx, scan, until, time.Now().UnixMilli()-scan.TimeMs > sector.LateAfterMs/2 || a.pace.clock.offset() != 0)
}

// postInTime sends again, under a new time, each fix that is refused only for its scan's. It halves a scan that has come late even so,
// since a thin link may not carry it in 10 s. If that gets none further, it fails, and the spool keeps the scan.
func (a *agent) postInTime(ctx context.Context, scan *api.Scan, until time.Time, stale bool) error {
	const tries, corrections, fewFixes, promptly = 3, 24, 100, 3 * time.Second
	for failed, corrected := 0, 0; ; stale = true {
		offsetMs, byClock := a.pace.clock.offset(), false
		if stale {
			sleep.For(ctx, a.pace.reserve(len(scan.Tracks)))
			newest, stampMs := slices.MaxFunc(scan.Tracks, func(a, b api.Report) int { return cmp.Compare(a.FixMs, b.FixMs) }), a.pace.stamp()+offsetMs
			scan.TimeMs, byClock = max(stampMs, newest.FixMs), stampMs >= newest.FixMs // or the fix itself would be refused
		}
		began := time.Now()
		ack, err := a.postCounted(ctx, scan, until)
		if err != nil {
			return err
		}
		rest, why := refusedForTheirSecond(scan, ack)
		sign := clockError(ack)
		switch {
		case len(rest.Tracks) == 0:
			return nil
		case stale && ack.Counts.Late > 0 && len(rest.Tracks) > fewFixes:
			second := *rest
			rest.Tracks, second.Tracks = rest.Tracks[:len(rest.Tracks)/2], rest.Tracks[len(rest.Tracks)/2:]
			if err := a.postInTime(ctx, rest, until, true); err != nil {
				return err
			}
			return a.postInTime(ctx, &second, until, true)
		case len(rest.Tracks) < len(scan.Tracks):
			failed = 0
		case byClock && (sign < 0 || sign > 0 && time.Since(began) < promptly) && corrected < corrections && a.pace.clock.correct(offsetMs, sign):
			corrected++
			a.Logger.Warn("this machine's clock is not the cluster's: set it. Late fixes are sent under a corrected time meanwhile",
				"correction_s", a.pace.clock.offset()/1000)
		default:
			if failed++; failed == tries {
				return fmt.Errorf("%d late fixes are refused under each new time: %s", len(rest.Tracks), why)
			}
		}
		if scan = rest; ack.Counts.Invalid > 0 && (sign == 0 || !byClock) { // its second is full, or has yet to come
			sleep.For(ctx, time.Duration(1001-time.Now().UnixMilli()%1000)*time.Millisecond)
		}
	}
}

// clockError is 1 if a scan was too old, -1 if it was too new, and otherwise 0.
func clockError(ack *api.Acknowledgement) int64 {
	switch {
	case ack.Counts.Late > 0:
		return 1
	case slices.ContainsFunc(ack.Refused, sector.IsFromTheFuture):
		return -1
	}
	return 0
}

// refusedForTheirSecond returns a scan of those fixes, and one's reason.
func refusedForTheirSecond(scan *api.Scan, ack *api.Acknowledgement) (_ *api.Scan, why string) {
	refused, rest := map[string]bool{}, *scan
	for _, refusal := range ack.Refused {
		if sector.IsForItsSecond(refusal) {
			refused[refusal.Label], why = true, refusal.Reason
		}
	}
	rest.Tracks = slices.DeleteFunc(slices.Clone(scan.Tracks), func(r api.Report) bool { return !refused[r.Label] })
	return &rest, why
}
