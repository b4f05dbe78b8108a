package desk

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/kin"
	"coastpic/internal/scope"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A scoped request is judged by facts that were gathered after it came, so that a class which has been confirmed hides its vessel
// on every node at once. That takes a write to each sector's log, so all the requests that come meanwhile share one round.

const roundsApart = 200 * time.Millisecond

// round is one gathering of the facts.
type round struct {
	done   chan struct{}
	facts  scope.Facts
	sights *sync.Map // by scope. Rounds with the same facts share them, and so do their readers' pictures
	err    error
}

type rounds struct {
	mu      sync.Mutex
	next    *round // nil unless somebody waits for it
	last    *round
	running bool
	copied  map[int]string                      // by sector: the id of the last entry that it is known to have. It is for the running round alone
	said    map[int]map[api.Class]scope.Vessels // by sector: its last answer. Likewise
}

// Sight returns what a scope shows, with every act that was confirmed before the call.
func (d *Desk) Sight(ctx context.Context, of api.Scope) (*scope.Sight, error) {
	r, err := d.nextRound(ctx)
	if err != nil {
		return nil, err
	}
	key, _ := json.Marshal(of) // it has only text
	sight, _ := r.sights.LoadOrStore(string(key), sync.OnceValue(func() *scope.Sight { return r.facts.Sight(of) }))
	return sight.(func() *scope.Sight)(), nil
}

// Zones returns those that stand.
func (d *Desk) Zones(ctx context.Context) ([]api.Zone, error) {
	r, err := d.nextRound(ctx)
	if err != nil {
		return nil, err
	}
	return r.facts.Zones, nil
}

const unaskedRoundsApart = 5 * time.Second

// FollowHidden gathers the facts now and then, for as long as any token hides a class. So a node has a silent sector's last word
// even if that token's consoles come to it only once their own node has failed.
func (d *Desk) FollowHidden(ctx context.Context, anyHides func() bool) {
	for running := true; running; running = sleep.For(ctx, unaskedRoundsApart) {
		if anyHides() {
			_, _ = d.nextRound(ctx) // a request has a round of its own, and is told if that fails
		}
	}
}

func (d *Desk) nextRound(ctx context.Context) (*round, error) {
	all := &d.rounds
	all.mu.Lock()
	if all.next == nil {
		all.next = &round{done: make(chan struct{}), sights: new(sync.Map)}
	}
	r := all.next
	if !all.running {
		all.running = true
		go d.runRounds()
	}
	all.mu.Unlock()
	select {
	case <-r.done:
		return r, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (all *rounds) take() (r *round) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r, all.next, all.running = all.next, nil, all.next != nil
	return r
}

func (d *Desk) runRounds() {
	for r := d.rounds.take(); r != nil; r = d.rounds.take() {
		rested := time.After(roundsApart)
		r.facts, r.err = d.gatherFacts()
		if d.rounds.last != nil && reflect.DeepEqual(r.facts, d.rounds.last.facts) {
			r.sights = d.rounds.last.sights
		}
		d.rounds.last = r
		close(r.done)
		<-rested
	}
}

func (d *Desk) gatherFacts() (scope.Facts, error) {
	s, copied, err := d.surveyAfterDirectory()
	if err != nil {
		return scope.Facts{}, fmt.Errorf("a vessel may have been hidden without this node's knowledge: %w", err)
	}
	if !s.anyAnswered() {
		return scope.Facts{}, fmt.Errorf("no sector has said what this token may see: %w", s.problem)
	}
	facts := scope.Facts{Zones: s.zones(), Classed: map[api.Class]scope.Vessels{}}
	for _, index := range s.having(hasAnswered) {
		if copied(index) {
			facts.Sectors = append(facts.Sectors, d.layout().Sectors[index].ID)
		}
		for class, vessels := range s.bySector[index].Classed {
			facts.Classed[class] = facts.Classed[class].With(vessels)
		}
	}
	d.rounds.allowForSilence(&facts, &s, len(facts.Sectors) < len(s.bySector) || s.problem != nil)
	return facts, nil
}

// presentMs is the age up to which a picture is served while a sector is silent. Its own sector knows its tracks' ids best.
const presentMs = 60_000

// allowForSilence is for a sector that does not answer. It alone may know that an id which was dark in another sector is a hidden
// vessel's. So what it said last still stands, and the past is not known.
func (all *rounds) allowForSilence(facts *scope.Facts, s *survey, silent bool) {
	var nowMs int64
	for index, found := range s.bySector {
		if nowMs = max(nowMs, found.NowMs); found.answered {
			all.said[index] = found.Classed
		}
	}
	if !silent {
		return
	}
	const stepMs = 10_000 // so that the facts seldom change
	for class, vessels := range facts.Classed {
		for _, index := range s.having(func(f findings) bool { return !f.answered }) {
			vessels = vessels.With(all.said[index][class])
		}
		facts.Classed[class] = vessels.With(scope.Vessels{KnownFromMs: (nowMs - presentMs) / stepMs * stepMs})
	}
}

// surveyAfterDirectory also tells the sectors that had every confirmed act when they answered. An act is confirmed without
// a sector that is down, so only the directory can say that one lacks none.
func (d *Desk) surveyAfterDirectory() (s survey, copied func(index int) bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), presentWithin)
	defer cancel()
	if err := d.SyncDirectory(ctx); err != nil {
		return s, nil, err
	}
	newest := ""
	if entries := d.node.Directory().Entries; len(entries) > 0 {
		newest = entries[len(entries)-1].Act.ID
	}
	copied = func(index int) bool { return newest == "" || d.rounds.copied[index] == newest }
	s = d.survey(new(http.Request), about(classed, ""))
	if behind := slices.DeleteFunc(s.having(hasAnswered), copied); len(behind) > 0 {
		for _, index := range behind {
			if _, err := d.node.Copy(context.Background(), index, newest); err == nil {
				d.rounds.copied[index] = newest
			}
		}
		s = d.survey(new(http.Request), about(classed, ""))
	}
	return s, copied, nil
}

func (f *findings) listClassed(cut *sector.Cut, memory *alerts.Memory) (err error) {
	f.Zones, f.NewestOrder, f.NowMs = memory.Zones(alerts.Now), newestOrder(memory, alerts.Now), memory.TimeMs
	f.Classed, err = findClassed(cut, memory)
	return err
}

// findClassed gives the vessels of each class. One that a list and an operator class differently is in both.
func findClassed(cut *sector.Cut, memory *alerts.Memory) (map[api.Class]scope.Vessels, error) {
	overlay, err := cut.Overlay()
	if err != nil || len(overlay.Standing) == 0 {
		return nil, err
	}
	all, holders := map[api.Class]scope.Vessels{}, overlay.Holders.ByAct()
	add := func(class api.Class, ids []string, mmsi ...uint32) {
		all[class] = scope.Vessels{IDs: append(all[class].IDs, ids...), MMSI: append(all[class].MMSI, mmsi...)}
	}
	for _, m := range overlay.Standing {
		if m.Kind == api.PutClass {
			add(m.Identity, holders[m.ID].IDs, holders[m.ID].MMSI)
		} else if m.Kind == api.PutList && m.List.Identity != "" {
			add(m.List.Identity, nil, m.List.MMSI...)
		}
	}
	for id, class := range cut.Identities() {
		add(class, []string{id})
	}
	tracks := cut.LiveTracks()
	for class, vessels := range all {
		vessels.KnownFromMs = memory.Kin.ForgottenMs[class]
		all[class] = withOtherIDs(memory, vessels.With(scope.Vessels{})).WithKin(memory.Kin.Links).WithLinked(tracks)
	}
	return all, nil
}

// withOtherIDs adds every id that the watch knows for some vessels, the lost too. The record of links has those only from the step
// after an act on, and not from a release that kept none.
func withOtherIDs(memory *alerts.Memory, vessels scope.Vessels) scope.Vessels {
	ids := slices.Clone(vessels.IDs)
	memory.EachVessel(func(id string, mmsi uint32, _ *api.State) {
		if vessels.When(mmsi, "") == kin.Always {
			ids = append(ids, id)
		}
	})
	for _, id := range ids {
		ids = append(append(ids, memory.Register.Line(id)...), memory.Register.Former(id)...)
	}
	return vessels.With(scope.Vessels{IDs: ids})
}
