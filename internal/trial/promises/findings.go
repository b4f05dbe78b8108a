package promises

import (
	"fmt"
	"slices"
	"sync"
)

// Promise is one thing that the record is held to. docs/promises.md gives each one's limits.
type Promise string

// The promises of safety, which no fault excuses.
const (
	NoneLost          Promise = "no acknowledged report is lost"
	NoneWithoutQuorum Promise = "nothing is acknowledged without a majority"
	NoneTwice         Promise = "no report counts twice"
	NoneRefusedMerged Promise = "no refused report is merged"
	TrueVerdicts      Promise = "each verdict is deserved, and late ones are logged"
	OneContent        Promise = "a version has one content everywhere"
	DisputesUnserved  Promise = "replicas that differ stop serving"
	TakeoversKeepAll  Promise = "a takeover loses nothing acknowledged"
	NeverBack         Promise = "no console goes back"
	NothingLeftOut    Promise = "each revision holds what was acknowledged"
	NeverAhead        Promise = "the log's clock is not ahead of most nodes'"
	FinalsRecompute   Promise = "finals equal an offline recomputation"
	EachIDOnce        Promise = "a revision shows each id once"
	EachVesselOnce    Promise = "a revision shows each vessel once"
	EachReportOnce    Promise = "no report is in two regions' pictures"
	Consistent        Promise = "the uncertainty is consistent"
	AboveTheFloor     Promise = "no track is below the floor"
	NoActLost         Promise = "no confirmed act is lost"
	OneSetOfAlerts    Promise = "an alert is the same everywhere, and stays"
	WholeLists        Promise = "a list of alerts has all that were raised"
	Recovers          Promise = "every node recovers, with its history"
)

// What else is owed. These fail a run too, but stand apart from safety: a machine that is short of cores can
// break the first with no fault, and the tracker now and then loses an id.
const (
	EverySecond     Promise = "every second has its revision 0"
	NoLabelLeftOut  Promise = "no revision leaves a label out"
	BroadcastsShown Promise = "an accepted broadcast is shown"
	VesselsShown    Promise = "a vessel with accepted reports is shown"
	NoneDropped     Promise = "no final drops a vessel for a while"
	WholeTrails     Promise = "a trail lists each hole in gaps"
	IDsLast         Promise = "an id stays, or is listed in was"
	DistressAlerted Promise = "an accepted distress call raises an alert"
	WholeExports    Promise = "an export has all that was acknowledged"
	BordersFlagged  Promise = "border and unheard are said where they are due"
	FinalsHearAll   Promise = "a final says unheard only after an outage"
	RevokedForGood  Promise = "a revoked token stays refused"
	FixesShown      Promise = "a late fix's vessel is shown once, with its true age"
	BreachesAlerted Promise = "a breach of a zone's rule raises one alert"
)

var owed = []Promise{
	EverySecond, NoLabelLeftOut, BroadcastsShown, VesselsShown, NoneDropped, WholeTrails, IDsLast, DistressAlerted, WholeExports,
	RevokedForGood, BordersFlagged, FinalsHearAll, FixesShown, BreachesAlerted,
}

// owedAtAnyPace leaves out IDsLast, since a slow machine makes outages, and in those a vessel can change its course or its labels.
var owedAtAnyPace = []Promise{NoLabelLeftOut, BroadcastsShown, WholeExports, RevokedForGood, BordersFlagged}

// occasional are the promises about a fault, a console, a vessel or an administrator that a run need not have.
var occasional = []Promise{
	NoneWithoutQuorum, DisputesUnserved, TakeoversKeepAll, NoLabelLeftOut, BroadcastsShown, WholeTrails, DistressAlerted, RevokedForGood,
	FixesShown, BreachesAlerted,
}

// What is counted, and fails no run.
const (
	firstRenamesOpenly Promise = "a new id lists the former in revision 0"
	finalRenamesOpenly Promise = "a new id lists the former in a final"
	firstOnOneSide     Promise = "no two sectors share an unflagged label in revision 0"
	finalOnOneSide     Promise = "no two sectors share an unflagged label in a final"
	finalHearsAll      Promise = "no final says unheard"
	outageDelaysNone   Promise = "a sector that is down makes no other late"
)

var allPromises = slices.Concat(safety, owed)

var safety = []Promise{
	NoneLost, NoneWithoutQuorum, NoneTwice, NoneRefusedMerged, TrueVerdicts, OneContent, DisputesUnserved, TakeoversKeepAll,
	NeverBack, NothingLeftOut, NeverAhead, FinalsRecompute, EachIDOnce, EachVesselOnce, EachReportOnce, Consistent, AboveTheFloor,
	NoActLost, OneSetOfAlerts, WholeLists, Recovers,
}

// Finding is how one promise fared.
type Finding struct {
	Promise  Promise  `json:"promise"`
	Examined int      `json:"examined"`
	Broken   int      `json:"broken"`
	Examples []string `json:"examples,omitempty"`
}

// Kept is false too if there was nothing to examine, so that an empty run cannot pass.
func (f Finding) Kept() bool {
	return f.Broken == 0 && (f.Examined > 0 || slices.Contains(occasional, f.Promise))
}

func (f *Finding) breach(format string, values ...any) {
	const mostExamples = 5
	if f.Broken++; len(f.Examples) < mostExamples {
		f.Examples = append(f.Examples, fmt.Sprintf(format, values...))
	}
}

// findings collects from many goroutines.
type findings struct {
	mutex sync.Mutex
	all   []Finding // in the order of allPromises
	notes []string
	// These are judged once the faults are known.
	unshown   []*Unshown
	unheardMs []int64
}

func newFindings() *findings {
	f := &findings{}
	for _, promise := range allPromises {
		f.all = append(f.all, Finding{Promise: promise})
	}
	return f
}

func (f *findings) examined(promise Promise, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.all[slices.Index(allPromises, promise)].Examined += count
}

func (f *findings) broken(promise Promise, format string, values ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.all[slices.Index(allPromises, promise)].breach(format, values...)
}

// add takes rows that were worked out apart.
func (f *findings) add(rows ...Finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, row := range rows {
		sum := &f.all[slices.Index(allPromises, row.Promise)]
		sum.Examined, sum.Broken, sum.Examples = sum.Examined+row.Examined, sum.Broken+row.Broken, append(sum.Examples, row.Examples...)
	}
}

// note keeps what is worth knowing, but breaks no promise.
func (f *findings) note(text string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.notes = append(f.notes, text)
}
