package drill

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// Row is something that should raise an alert in time.
type Row string

// The rows.
const (
	Distress       Row = "distress, within 2 s of its report"
	Entries        Row = "zone entries, within 10 s"
	ClosePasses    Row = "passes within 50 m, 30 s ahead"
	MovingPasses   Row = "  of those, with both under way"
	SwitchOffs     Row = "AIS switched off, within 3 minutes"
	SwitchOffsAway Row = "  of those, under way"
	Spoofers       Row = "spoofers, by over 150 m"
	Sinkings       Row = "sinkings, within 3 minutes"
	Draggings      Row = "dragging anchors"
	Meetings       Row = "rendezvous"
)

// Rows lists them in the order of the table.
var Rows = []Row{Distress, Entries, ClosePasses, MovingPasses, SwitchOffs, SwitchOffsAway, Spoofers, Sinkings, Draggings, Meetings}

var targets = map[Row]string{Distress: "100%", Entries: "95%", ClosePasses: "80%", SwitchOffs: "90%", Spoofers: "70%"}

// Result is what came of one run, or of several added together.
type Result struct {
	Owed, Met       map[Row]int
	DelayMs         map[Row]int64 // summed over those that were met, from the emergency to its alert. Passes and entries have none
	Alerts          int           // of all kinds
	NearPasses      int           // within 100 m
	CollisionAlerts int
	// WidePasses holds the collision alerts whose vessels never came within 100 m. One of them may have given way.
	WidePasses []api.Alert
	// Needless holds the alerts, other than for collisions and zones, that nothing true accounts for.
	Needless []api.Alert
	// Doubtful holds those apart that are only cautions of `lost`, which say that they may be needless.
	Doubtful []api.Alert
	VesselS  float64
}

// Add takes in another run's result.
func (r *Result) Add(other Result) {
	if r.Owed == nil {
		r.Owed, r.Met, r.DelayMs = map[Row]int{}, map[Row]int{}, map[Row]int64{}
	}
	for _, row := range Rows {
		r.Owed[row] += other.Owed[row]
		r.Met[row] += other.Met[row]
		r.DelayMs[row] += other.DelayMs[row]
	}
	r.Alerts += other.Alerts
	r.NearPasses += other.NearPasses
	r.CollisionAlerts += other.CollisionAlerts
	r.Needless = append(r.Needless, other.Needless...)
	r.Doubtful = append(r.Doubtful, other.Doubtful...)
	r.WidePasses = append(r.WidePasses, other.WidePasses...)
	r.VesselS += other.VesselS
}

// MeanDelayS is how long after an emergency its alert was raised, if it was.
func (r *Result) MeanDelayS(row Row) float64 {
	return float64(r.DelayMs[row]) / 1000 / float64(r.Met[row])
}

// NeedlessRate is the number of needless alerts in ten minutes for each 500 vessels.
func (r *Result) NeedlessRate() float64 { return r.rateOf(r.Needless) }

func (r *Result) rateOf(alerts []api.Alert) float64 {
	return float64(len(alerts)) / (r.VesselS / 600 / 500)
}

func (r *Result) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tfound\t\ttarget")
	for _, row := range Rows {
		if owed := r.Owed[row]; owed > 0 {
			fmt.Fprintf(table, "%s\t%.1f%%\t%d of %d\t%s\n", row, 100*float64(r.Met[row])/float64(owed), r.Met[row], owed, targets[row])
		}
	}
	fmt.Fprintf(table, "collision alerts for each pass within 100 m\t%.2f\t%d for %d\t3\n",
		float64(r.CollisionAlerts)/float64(max(r.NearPasses, 1)), r.CollisionAlerts, r.NearPasses)
	fmt.Fprintf(table, "  of wider passes, in 10 minutes for 500 vessels\t%.2f\t%d\t\n", r.rateOf(r.WidePasses), len(r.WidePasses))
	fmt.Fprintf(table, "needless, in 10 minutes for 500 vessels\t%.2f\t%s\t1\n", r.NeedlessRate(), ByKind(r.Needless))
	fmt.Fprintf(table, "  and cautions of lost, for vessels afloat\t%.2f\t%d\t\n", r.rateOf(r.Doubtful), len(r.Doubtful))
	fmt.Fprintf(table, "alerts in all\t%d\t\t\n", r.Alerts)
	table.Flush()
	return text.String()
}

// ByKind counts alerts, as in "[lost:2 spoof:1]".
func ByKind(alerts []api.Alert) string {
	kinds := map[api.AlertKind]int{}
	for _, a := range alerts {
		kinds[a.Kind]++
	}
	return strings.TrimPrefix(fmt.Sprint(kinds), "map")
}

// Result judges what has been collected.
func (j *Judge) Result() Result {
	r := Result{Owed: map[Row]int{}, Met: map[Row]int{}, DelayMs: map[Row]int64{}, VesselS: j.vesselS, Alerts: len(j.alerts)}
	j.judgeIncidents(&r)
	j.judgePasses(&r)
	for vessel := range j.farOff {
		j.await(&r, Spoofers, api.AlertSpoof, j.spoofers[vessel], j.run.EndMs, vessel)
	}
	const entryMs = 10_000
	for _, e := range j.entries {
		if e.timeMs > j.run.StartMs+entryMs && e.timeMs < j.run.EndMs-entryMs {
			r.count(Entries, slices.ContainsFunc(j.alerts, func(a *alert) bool {
				return a.Zone == e.zone && a.concerns(api.AlertZone, e.vessel) && a.openBetween(e.timeMs, e.timeMs+entryMs)
			}))
		}
	}
	for _, a := range j.alerts {
		switch {
		case a.Kind == api.AlertCollision:
			r.CollisionAlerts++
			if len(a.Tracks) > 1 && a.RaisedMs < j.run.EndMs-60_000 && !j.passes.bearsOut(a) {
				r.WidePasses = append(r.WidePasses, a.Alert)
			}
		case a.Kind == api.AlertZone, j.accountsFor(a):
		case a.Kind == api.AlertLost && a.Rank == api.Caution:
			r.Doubtful = append(r.Doubtful, a.Alert)
		default:
			r.Needless = append(r.Needless, a.Alert)
		}
	}
	return r
}

func (r *Result) count(row Row, met bool) {
	r.Owed[row]++
	if met {
		r.Met[row]++
	}
}

// firstAlert returns the first of a kind that was open for some vessels within a span, or nil.
func (j *Judge) firstAlert(kind api.AlertKind, fromMs, toMs int64, vessels ...int32) *alert {
	for _, a := range j.alerts {
		if a.concerns(kind, vessels...) && a.openBetween(fromMs, toMs) {
			return a
		}
	}
	return nil
}

// await counts an emergency that began at fromMs, and is owed an alert by toMs.
func (j *Judge) await(r *Result, row Row, kind api.AlertKind, fromMs, toMs int64, vessels ...int32) {
	first := j.firstAlert(kind, fromMs, toMs, vessels...)
	r.count(row, first != nil)
	if first != nil {
		r.DelayMs[row] += max(0, first.RaisedMs-fromMs)
	}
}

func (j *Judge) judgeIncidents(r *Result) {
	for _, incident := range j.run.Incidents {
		vessel, atMs := incident.Vessels[0], incident.AtMs
		switch incident.Kind {
		case truth.Beacon, truth.Grounding:
			if reportMs := j.distressMs[j.mmsis[vessel]]; reportMs != 0 {
				j.await(r, Distress, api.AlertDistress, atMs, reportMs+2000, vessel)
			}
		case truth.SwitchOff:
			j.await(r, SwitchOffs, api.AlertAISOff, atMs, atMs+180_000, vessel)
			if !j.moored[vessel] {
				j.await(r, SwitchOffsAway, api.AlertAISOff, atMs, atMs+180_000, vessel)
			}
		case truth.Sinking:
			j.await(r, Sinkings, api.AlertLost, atMs, atMs+180_000, vessel)
		case truth.Dragging:
			j.await(r, Draggings, api.AlertAnchor, atMs, j.run.EndMs, vessel)
		case truth.Rendezvous:
			j.await(r, Meetings, api.AlertRendezvous, atMs, j.run.EndMs, incident.Vessels...)
		}
	}
}

// judgePasses leaves out neighbours that merely lie together, and passes too early in the run to be foreseen.
func (j *Judge) judgePasses(r *Result) {
	const aheadMs, warmUpMs, movingMps = 30_000, 15_000, 1
	for _, p := range j.passes.all {
		if p.closingMps < movingMps {
			continue
		}
		r.NearPasses++
		if p.closestM > closeM || p.closestMs < j.run.StartMs+warmUpMs+aheadMs {
			continue
		}
		met := j.firstAlert(api.AlertCollision, p.closestMs-2*aheadMs, p.closestMs-aheadMs, p.vessels[:]...) != nil
		if r.count(ClosePasses, met); p.slowerMps >= movingMps {
			r.count(MovingPasses, met)
		}
	}
}

// causes says which incidents make each kind of alert a fair one.
var causes = map[api.AlertKind][]truth.IncidentKind{
	api.AlertDistress:   {truth.Beacon, truth.Grounding},
	api.AlertAISOff:     {truth.SwitchOff, truth.Sinking},
	api.AlertSpoof:      {truth.Sinking}, // a receiver that reckons on puts it where no radar sees it
	api.AlertLost:       {truth.Sinking},
	api.AlertAnchor:     {truth.Dragging},
	api.AlertRendezvous: {truth.Rendezvous},
}

// accountsFor reports whether something had happened, by the time of an alert, that makes it a fair one.
func (j *Judge) accountsFor(a *alert) bool {
	for vessel, beganMs := range j.spoofers {
		if beganMs <= a.RaisedMs && slices.Contains(a.vessels, vessel) {
			return true // its broadcast has left it, whatever the alert calls that
		}
	}
	return slices.ContainsFunc(j.run.Incidents, func(incident truth.Incident) bool {
		return incident.AtMs <= a.RaisedMs && slices.Contains(causes[a.Kind], incident.Kind) && a.concerns(a.Kind, incident.Vessels[0])
	})
}
