package alerts

import (
	"slices"

	"coastpic/api"
)

// An acknowledgement is logged in the sectors that have the call's alerts at that moment. Another may be down, or raise its own a
// second later. That one would sound again once the first had ended. So sectors tell each other which calls have been answered.

const (
	// An answer is told while its call is open, and for so long after the later of its end and its acknowledgement.
	answerToldForMs = 10 * 60_000
	mostAnswersTold = 128
)

// Answer is an acknowledgement, and one alert of a call that it is for.
type Answer struct {
	Act  api.Act   `json:"act"`
	Call api.Alert `json:"call"`
}

// Answers returns the newest of those that other sectors may lack.
func (b *Book) Answers(timeMs int64) (answers []Answer) {
	calls := map[string]*api.Alert{}
	for _, alert := range b.Raised {
		if alert.Caller != nil {
			calls[alert.ID] = alert
		}
	}
	for e := range b.inForce(Now, api.Acknowledge) {
		for _, id := range e.acknowledged() {
			if call := calls[id]; call != nil && (call.EndedMs == 0 || timeMs-max(call.EndedMs, e.EffectMs) <= answerToldForMs) {
				answers = append(answers, Answer{e.Act, *call})
			}
		}
	}
	return answers[max(0, len(answers)-mostAnswersTold):]
}

// withAnswers acknowledges each alert whose call has been answered in another sector.
func (b Book) withAnswers(answers []Answer) Book {
	if len(answers) == 0 {
		return b
	}
	undone, byCaller := map[string]bool{}, map[uint32][]*Answer{}
	for e := range b.inForce(Now, api.Undo) {
		undone[e.Undoes] = true
	}
	for i := range answers {
		if a := &answers[i]; a.Act.Kind == api.Acknowledge && a.Call.Caller != nil && !undone[a.Act.ID] {
			byCaller[a.Call.Caller.MMSI] = append(byCaller[a.Call.Caller.MMSI], a)
		}
	}
	acknowledged := b.acknowledgements(Now)
	for _, own := range b.Raised {
		if own.Caller == nil || acknowledged[own.ID] != nil {
			continue
		}
		others := byCaller[own.Caller.MMSI]
		if k := slices.IndexFunc(others, func(a *Answer) bool { return len(Folded([]api.Alert{*own, a.Call})) == 1 }); k >= 0 {
			b.extendAcknowledgement(others[k].Act, own.ID)
		}
	}
	return b
}

// extendAcknowledgement enters an act, unless the book has it, and lets it stand for one more alert.
func (b *Book) extendAcknowledgement(act api.Act, alert string) {
	if b.Entries = slices.Clone(b.Entries); b.find(act.ID) == nil {
		b.Entries = slices.Insert(b.Entries, b.placeFor(&act), entry{Act: act})
	}
	if e := b.find(act.ID); !slices.Contains(e.acknowledged(), alert) {
		e.Folded = append(slices.Clip(e.Folded), alert)
	}
}
