package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
)

// logbook is what one operator was told. It is for that operator's goroutine, and then for the audit.
type logbook struct {
	confirmed    []api.Act
	acknowledged map[string]bool      // by alert
	alerts       map[telling]string   // each with the node that first told it so
	forgotten    []string             // acknowledgements that a later list lacked
	distress     map[string]api.Alert // by id
	breaches     map[string]api.Alert // of zones' rules, by id
	zones        []api.Zone           // as they stand in the end
}

// telling is an alert as some list had it.
type telling struct {
	id, raised        string // all that is fixed when it is raised
	raisedMs, endedMs int64
	atEnd             string // how it stood then
	tracks            string
	folded            int // how many other sectors' alerts it stands for
}

func newLogbook() *logbook {
	return &logbook{
		acknowledged: map[string]bool{}, alerts: map[telling]string{}, distress: map[string]api.Alert{}, breaches: map[string]api.Alert{},
	}
}

func tellingOf(alert api.Alert) telling {
	told := telling{id: alert.ID, raisedMs: alert.RaisedMs, endedMs: alert.EndedMs, tracks: strings.Join(alert.Tracks, ","), folded: len(alert.Folded)}
	if told.endedMs != 0 {
		told.atEnd = fmt.Sprint(alert.AtLatest())
	}
	alert.EndedMs, alert.Acknowledged, alert.Latest, alert.Folded, alert.Tracks = 0, nil, nil, nil, nil
	raised, _ := json.Marshal(alert) // it came as JSON
	told.raised = string(raised)
	return told
}

// confirm takes what was asked for, and the answer's signature. Without one, the act is found in no list.
func (l *logbook) confirm(asked api.Act, signed *api.Signature) {
	signed = cmp.Or(signed, &api.Signature{})
	asked.ID, asked.By, asked.EffectMs = signed.Act, signed.By, signed.TimeMs
	l.confirmed = append(l.confirmed, asked)
	if asked.Kind == api.Acknowledge {
		l.acknowledged[asked.Alert] = true
	}
}

func (l *logbook) listed(node string, alerts []api.Alert) {
	for _, alert := range alerts {
		told := tellingOf(alert)
		l.alerts[told] = cmp.Or(l.alerts[told], node)
		if alert.Kind == api.AlertDistress {
			l.distress[alert.ID] = alert
		}
		if alert.Rule != "" {
			l.breaches[alert.ID] = alert
		}
		if l.acknowledged[alert.ID] && alert.Acknowledged == nil {
			l.forgotten = append(l.forgotten, fmt.Sprintf("%s listed alert %s as unacknowledged, after that was confirmed", node, alert.ID))
		}
	}
}

// checkBooks holds every node's lists against what the operator was told, and against each other.
func (a audit) checkBooks(ctx context.Context) {
	books := a.readBooks(ctx)
	for name, b := range books {
		a.logbook.listed(name, b.Alerts)
		a.logbook.zones = b.Zones
		if a.findings.examined(WholeLists, 1); b.CompleteFromMs != 0 {
			a.findings.broken(WholeLists, "%s lists %d alerts, and may lack those before %d", name, len(b.Alerts), b.CompleteFromMs)
		}
	}
	names := slices.Sorted(maps.Keys(books))
	for _, name := range names {
		a.checkActs(name, books[name])
		a.checkAlerts(name, books[name])
		if !slices.Equal(books[name].standing(), books[names[0]].standing()) {
			a.findings.broken(NoActLost, "%s and %s list other acts, notes or zones", names[0], name)
		}
	}
	for _, example := range a.logbook.forgotten {
		a.findings.broken(NoActLost, "%s", example)
	}
}

// readBooks gives a node a second chance if it leaves something out.
func (a audit) readBooks(ctx context.Context) map[string]book {
	const effectWithinMs = 1000 + clockSlackMs
	books := map[string]book{}
	var readers sync.WaitGroup
	var mutex sync.Mutex
	for name, n := range a.nodes {
		readers.Go(func() {
			asking, cancel := context.WithTimeout(ctx, RecoverWithin)
			defer cancel()
			b, err := n.Book(asking, a.endMs+effectWithinMs)
			if err == nil && b.CompleteFromMs != 0 {
				if again, err := n.Book(asking, a.endMs+effectWithinMs); err == nil {
					b = again
				}
			}
			if a.findings.examined(Recovers, 1); err != nil {
				a.findings.broken(Recovers, "%s does not list the alerts and acts: %v", name, err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			books[name] = b
		})
	}
	readers.Wait()
	return books
}

// standing leaves out the tracks of notes, which several sectors may know under different ids.
func (b book) standing() (signatures []api.Signature) {
	for _, act := range b.Acts {
		signatures = append(signatures, act.Signature())
	}
	for _, note := range b.Notes {
		signatures = append(signatures, api.Signature{Act: note.Act})
	}
	for _, zone := range b.Zones {
		signatures = append(signatures, *cmp.Or(zone.Drawn, &api.Signature{}))
	}
	return signatures
}

func (a audit) checkActs(node string, b book) {
	kept := map[string]api.Act{}
	for _, act := range b.Acts {
		kept[act.ID] = act
	}
	a.findings.examined(NoActLost, len(a.logbook.confirmed))
	for _, asked := range a.logbook.confirmed {
		act, listed := kept[asked.ID]
		if len(a.layout.Sectors) > 1 {
			act.EffectMs = asked.EffectMs // each sector logs it in its own time
		}
		if b.folds(act.Alert, asked.Alert) {
			act.Alert = asked.Alert // each sector acknowledges its own
		}
		if !listed || gist(act) != gist(asked) {
			a.findings.broken(NoActLost, "%s was confirmed, and %s lists %s", gist(asked), node, gist(act))
		}
	}
}

// folds reports whether some ids all name one call, which several sectors raised.
func (b book) folds(ids ...string) bool {
	return slices.ContainsFunc(b.Alerts, func(alert api.Alert) bool {
		return len(alert.Folded) > 0 && !slices.ContainsFunc(ids, func(id string) bool { return id != alert.ID && !slices.Contains(alert.Folded, id) })
	})
}

func gist(act api.Act) string {
	zone := cmp.Or(act.Zone, &api.Zone{})
	return fmt.Sprint([]any{act.Kind, act.Signature(), act.Alert, act.Text, zone.ID, zone.Name, zone.Polygon})
}

// checkAlerts lets an alert end after the load, while the nodes are being asked one by one.
func (a audit) checkAlerts(node string, b book) {
	kept := map[string]telling{}
	for _, alert := range b.Alerts {
		kept[alert.ID] = tellingOf(alert)
	}
	for told, teller := range a.logbook.alerts {
		now, listed := kept[told.id]
		if !listed && told.raisedMs < b.CompleteFromMs {
			continue // that breaks a row of its own
		}
		if a.findings.examined(OneSetOfAlerts, 1); !listed && b.folds(told.id) {
			continue
		}
		grown := now.folded > told.folded // another sector's alert may name the track, and last longer
		ended := told.endedMs != 0 && told.endedMs <= a.endMs && !grown
		if now.raised != told.raised || now.tracks != told.tracks && (told.tracks != "" || !grown) || ended && now != told {
			a.findings.broken(OneSetOfAlerts, "%s listed %v, and in the end %s has %v", teller, told, node, now)
		}
	}
}
