package archive

import (
	"context"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// The watch's book is bounded, and snapshots are thinned, so those alone would lose the alerts of a busy hour. Each stretch
// therefore stores the alerts that its steps raised or ended, and the acknowledgements that came meanwhile.

// alertNews is what some steps have added to the book. Of several entries for one alert or act, the last stands.
type alertNews struct {
	Alerts           []api.Alert    `json:"alerts,omitempty"`
	Acknowledgements []alerts.Entry `json:"acknowledgements,omitempty"`
}

// newsOf is empty for a cut without a step of the watch.
func newsOf(cut *sector.Cut) *alertNews {
	if !cut.Watched() {
		return new(alertNews)
	}
	memory, changed := cut.Watch()
	news := &alertNews{Alerts: changed}
	for i := range memory.Entries { // the step before was a round ago at most
		if e := &memory.Entries[i]; e.Kind == api.Acknowledge && max(e.EffectMs, e.UndoneMs) > memory.TimeMs-sector.RoundMs {
			news.Acknowledgements = append(news.Acknowledgements, *e)
		}
	}
	return news
}

// openAlerts are those of the open stretch.
type openAlerts struct {
	alertNews
	partial bool // some step was of other rules
}

// add takes a step's news, which is nil if that is not known.
func (o *openAlerts) add(news *alertNews) {
	if news == nil {
		o.partial = true
		return
	}
	o.Alerts, o.Acknowledgements = append(o.Alerts, news.Alerts...), append(o.Acknowledgements, news.Acknowledgements...)
}

// close stores only a list that is whole.
func (o *openAlerts) close(seal *shelf.Seal) error {
	if o.partial || isJoint(seal.Rules) {
		return nil
	}
	return seal.SetAlerts(alertNews{lastOfEach(o.Alerts, idOfAlert), lastOfEach(o.Acknowledgements, idOfEntry)})
}

func idOfAlert(a api.Alert) string    { return a.ID }
func idOfEntry(e alerts.Entry) string { return e.ID }

// lastOfEach keeps each id in its first place.
func lastOfEach[T any](all []T, idOf func(T) string) (kept []T) {
	places := map[string]int{}
	for _, one := range all {
		if place, known := places[idOf(one)]; known {
			kept[place] = one
			continue
		}
		places[idOf(one)], kept = len(kept), append(kept, one)
	}
	return kept
}

// mostAlertsRead ends one reading of the stored alerts.
const mostAlertsRead = 250_000

// AlertsBetween returns the wanted alerts that were raised or ended between two times, each as it last stood then, and the
// acknowledgements. It may have some from just outside. It reads backwards for as long as the stretches have stored theirs, and
// the book's DroppedMs is the last time that it has not reached.
func (a *Archive) AlertsBetween(ctx context.Context, fromMs, toMs int64, wanted func(*api.Alert) bool) (found alerts.Book, _ error) {
	found.DroppedMs = toMs
	dueMs := sector.CutMs(toMs, 0)
	if dueMs > a.recent.sealedThroughMs() {
		return found, nil
	}
	last, err := a.closingAt(ctx, dueMs)
	if last == nil {
		return found, err
	}
	var read alertNews // newest first
	pace, next := a.requestPace(), last.LastSequence+1
	for stretch, err := range a.stretches(ctx, last.StartMs, shelf.Backward) {
		if err != nil {
			return found, err
		}
		if stretch.Last+1 != next || len(read.Alerts) > mostAlertsRead || ctx.Err() != nil {
			break
		}
		pace.Yield(ctx)
		var news alertNews
		stored, err := readWhole(ctx, a, stretch.StartMs, func(seal *shelf.Seal) (bool, error) { return a.shelf.Alerts(seal, &news) })
		if err != nil && !nobodyHas(err) && ctx.Err() == nil {
			return found, err
		} else if err != nil || !stored {
			break
		}
		for _, alert := range slices.Backward(news.Alerts) {
			if wanted(&alert) {
				read.Alerts = append(read.Alerts, alert)
			}
		}
		slices.Reverse(news.Acknowledgements)
		read.Acknowledgements = append(read.Acknowledgements, news.Acknowledgements...)
		// A second's step is due within that second, so the stretch has those of all the seconds from its start on.
		if next, found.DroppedMs = stretch.First, min(toMs, stretch.StartMs-1); stretch.PreviousMs == 0 && !stretch.AfterLoss {
			found.DroppedMs = 0
		}
		if found.DroppedMs < fromMs {
			break
		}
	}
	slices.Reverse(read.Alerts)
	slices.Reverse(read.Acknowledgements)
	for _, alert := range lastOfEach(read.Alerts, idOfAlert) {
		found.Raised = append(found.Raised, &alert)
	}
	found.Entries = lastOfEach(read.Acknowledgements, idOfEntry)
	return found, nil
}
