package alerts

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
)

// floodWatch checks after each step that every call which has been raised is listed, or held by an open alert.
type floodWatch struct {
	*stage
	calls []api.Alert
}

func (w *floodWatch) step(afterMs int64, calls ...Call) {
	w.Helper()
	w.nowMs += afterMs - 1000
	second := w.next()
	for _, call := range calls {
		call.TimeMs = second.TimeMs
		second.Calls = append(second.Calls, call)
	}
	var changed []api.Alert
	w.memory, changed = w.memory.Advance(second)
	listed, folds := map[string]api.Alert{}, w.openFolds()
	for _, a := range w.memory.LatestAlerts() {
		listed[a.ID] = a
	}
	for _, a := range changed {
		if _, inBook := listed[a.ID]; !inBook {
			w.Fatalf("no second's book has %+v", a)
		}
		if a.Caller != nil && a.EndedMs == 0 {
			w.calls = append(w.calls, a)
		}
	}
	for _, call := range w.calls {
		holds := func(fold api.Alert) bool {
			period := fold.AtLatest().Holds
			return fold.Witness == call.Witness && period.FromMs <= call.RaisedMs && call.RaisedMs <= period.ToMs
		}
		a, inBook := listed[call.ID]
		if cutShort := a.EndedMs != 0 && a.EndedMs < a.RaisedMs+CallLastsMs; (!inBook || cutShort) && !slices.ContainsFunc(folds, holds) {
			w.Fatalf("nothing stands for %+v; the folds are %+v", call, folds)
		}
	}
}

func (w *floodWatch) openFolds() []api.Alert {
	return slices.DeleteFunc(w.memory.LatestAlerts(), func(a api.Alert) bool {
		return a.Holds.FromMs == 0 || a.EndedMs != 0 || a.Acknowledged != nil || a.Rank != api.Emergency
	})
}

func callers(site string, first, count int) (standing []Call) {
	for k := first; k < first+count; k++ {
		standing = append(standing, Call{Caller: calls.Caller{MMSI: uint32(235_000_000 + k), Site: site, Lat: 50}, Kind: api.DSCCall, Text: fmt.Sprint(k)})
	}
	return standing
}

func TestAnOpenAlertHoldsEveryCallThatAFloodEndsOrPushesOffTheList(t *testing.T) {
	w := floodWatch{stage: newStage(t)}
	w.step(1000, callers("ais", 0, 35_000)...)
	w.step(1000, callers("radar-1", 40_000, 9000)...)
	w.step(CallLastsMs + 2000)
	w.step(1000)
	w.step(3_600_000)
	folds := w.openFolds()
	if len(folds) != 2 {
		t.Fatalf("two sites have flooded, and the folds are %+v", folds)
	}
	for _, fold := range folds {
		w.acts = append(w.acts, api.Act{ID: fold.ID, Kind: api.Acknowledge, EffectMs: w.nowMs + 1000, Operation: api.Operation{Alert: fold.ID}})
	}
	w.calls = nil
	w.step(1000)
	if w.step(70_000); len(w.memory.Conditions) > 0 {
		t.Errorf("after their acknowledgements, %d alerts are open", len(w.memory.Conditions))
	}
}

func TestAnAcknowledgementCoversNoCallThatIsFoldedLater(t *testing.T) {
	w := floodWatch{stage: newStage(t)}
	for round := range 3 {
		calls := callers("ais", 100*round, 100)
		for i := range calls {
			calls[i].Quarantined = true
		}
		w.step(1000, calls...)
		w.step(10_000)
		id := w.openFolds()[0].ID
		w.acts = []api.Act{{ID: id, Kind: api.Acknowledge, EffectMs: w.nowMs + 1000, Operation: api.Operation{Alert: id}}}
	}
	if open := len(w.memory.Conditions); open != conditions.MostQuarantined+1 {
		t.Errorf("a quarantined site has %d open alerts", open)
	}
}

func TestACallAmidAFloodIsNotFoldedOnceAnotherSiteHasHeardIt(t *testing.T) {
	w := floodWatch{stage: newStage(t)}
	w.step(1000, callers("ais", 0, conditions.MostConditions+1)...)
	w.step(1000, callers("radar-1", conditions.MostConditions, 1)...)
	w.step(1000, callers("ais", 30_000, 2*conditions.MostSurplus)...)
	if !slices.ContainsFunc(w.memory.LatestAlerts(), func(a api.Alert) bool {
		return a.Caller != nil && a.Caller.MMSI == 235_000_000+conditions.MostConditions && a.EndedMs == 0
	}) {
		t.Error("the call has no open alert")
	}
}

func TestAQuarantinedSiteDoesNotMoveACallThatASoundOneHears(t *testing.T) {
	sound, doubted := callers("ais", 0, 1)[0], callers("radar-1", 0, 1)[0]
	doubted.Lat, doubted.Quarantined = 50.02, true
	for _, order := range [][]Call{{sound, doubted}, {doubted, sound, doubted}} {
		w := floodWatch{stage: newStage(t)}
		for _, call := range order {
			w.calls = nil
			w.step(1000, call)
		}
		all := w.memory.LatestAlerts()
		if last := all[len(all)-1].AtLatest(); len(all) != len(order)-1 || last.Lat != sound.Lat || len(last.Calls) != 2 {
			t.Errorf("there are %d alerts, and the last says %+v", len(all), last)
		}
	}
}

func TestAQuarantinedSitesSafetyTextsLeaveRoomForItsCalls(t *testing.T) {
	w, calls := floodWatch{stage: newStage(t)}, callers("ais", 0, 600)
	for i := range calls {
		if calls[i].Quarantined = true; i < len(calls)-1 {
			calls[i].Kind = api.SafetyText
		}
	}
	if w.step(1000, calls...); len(w.memory.Raised) > conditions.MostQuarantined || len(w.openFolds()) > 0 {
		t.Errorf("there are %d alerts, with the folds %+v", len(w.memory.Raised), w.openFolds())
	}
}

func TestACallWithNoPositionKeepsTheOneThatASoundSiteHeard(t *testing.T) {
	sound := callers("ais", 0, 1)[0]
	doubted, text := sound, sound
	doubted.Site, doubted.Lat, doubted.Quarantined = "radar-1", 50.4, true
	text.Kind, text.Text, text.Lat, text.Unlocated = api.TextCall, "MAYDAY 5 in water", 50.1, true
	w := floodWatch{stage: newStage(t)}
	for _, call := range []Call{doubted, sound, text} {
		w.calls = nil
		w.step(1000, call)
	}
	all := w.memory.LatestAlerts()
	if last := all[len(all)-1].AtLatest(); last.Lat != sound.Lat {
		t.Errorf("the newest alert says %+v", last)
	}
}
