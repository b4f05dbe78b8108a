package replica

import (
	"context"
	"fmt"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A replica that reaches a division tells its node, which tells the others with the news of the sites. The new
// sector's log takes scans at once, and its replicas recover from the history of the whole, or copy its state if they share a node with it.

// Atlas is what a node knows of the coast's divisions, and keeps through restarts.
type Atlas interface {
	// Layout returns the sectors as they are now. A later one has the same sectors in the same places, and perhaps more.
	Layout() *coast.Layout
	Forks() []sector.Fork
	// Divide takes note of a fork, unless it is known, or is of a sector that is not.
	Divide(sector.Fork) error
	// GiveUp takes back a division whose agreement an admit has given up, and GivenUp lists those.
	GiveUp(coast.Division) error
	GivenUp() []coast.Division
	// Bequeath offers a new sector's replica its state at the fork.
	Bequeath(index int, heir *sector.Sector)
}

// noteDivision comes before each record is applied, so that nothing is done after a fork on a node that could forget it.
func (f *follower) noteDivision(sequence uint64, stampMs int64) error {
	if f.state == nil {
		return nil
	}
	d, agreed := f.state.NextDivision()
	if !agreed || stampMs < d.AtMs {
		return nil
	}
	if err := f.learnForks([]sector.Fork{{Division: d, FirstSequence: sequence}}); err != nil {
		return err
	}
	if index, known := f.Layout().SectorIndex(d.To); known && f.Log.Holds(d.To) && f.current() {
		f.Bequeath(index, f.state.Heir())
	}
	return nil
}

// divisions are those that a replica's log had passed at some time of its clock.
type divisions struct {
	clockMs int64
	passed  []coast.Division
}

// checkDivisions takes back those that this node has made, and that the log has gone past without making.
func (f *follower) checkDivisions() error {
	f.divisions.Store(&divisions{f.state.ClockMs(), f.state.Divisions()})
	return f.giveUp(f.unmade(f.Forks()))
}

// unmade returns those of some forks that this node's replicas know never to have been made.
func (s *Set) unmade(forks []sector.Fork) (unmade []coast.Division) {
	for _, fork := range forks {
		index, known := s.Layout().SectorIndex(fork.From)
		if !known || s.local(index) == nil {
			continue
		}
		if d := s.local(index).divisions.Load(); d != nil && d.clockMs >= fork.AtMs && !slices.Contains(d.passed, fork.Division) {
			unmade = append(unmade, fork.Division)
		}
	}
	return unmade
}

func (s *Set) giveUp(divisions []coast.Division) error {
	for _, d := range divisions {
		if err := s.GiveUp(d); err != nil {
			return fmt.Errorf("noting that %s has not divided: %w", d.From, err)
		}
	}
	return nil
}

func (s *Set) learnForks(forks []sector.Fork) error {
	if err := s.giveUp(s.unmade(forks)); err != nil {
		return err
	}
	for _, fork := range forks {
		if err := s.Divide(fork); err != nil {
			return fmt.Errorf("noting that %s has divided: %w", fork.From, err)
		}
	}
	for _, index := range s.sites.extend(s.Layout()) {
		s.Show.SetCurrent(index, s.Current(index)) // so that its readers hear from this node, and wait for it
	}
	return nil
}

// found makes a new sector's log again if the cluster has been restored from a backup, or every node has lost its logs.
// Otherwise it exists. It goes on from the end of the nodes' history.
func (s *Set) found(ctx context.Context, index int) {
	id := s.idOf(index)
	if _, divided := s.Layout().Origin(id); !divided {
		return
	}
	for s.Log.Create(ctx, id, 1) != nil && sleep.For(ctx, surveyEvery) {
		continue
	}
}
