package region

import (
	"slices"

	"coastpic/internal/tracking"
)

// Talks is what one replica has learned so far of the proposals that a final is settled with. The regions
// before its own have their turn first, so if anything is to be changed it needs theirs as they were settled.
type Talks struct {
	own           *Proposal
	neighbours    []int
	made, settled []*Proposal      // beside the neighbours, and the second only for those before this region
	rivals        *tracking.Rivals // in those that were made, until there is a dispute
	disputed      bool
}

// Question asks for a region's proposal: as it was made, or else as it was settled.
type Question struct {
	Region  int
	TimeMs  int64
	Settled bool
}

// Answer returns what the question asks of a final, or nil if that is not known yet.
func (q Question) Answer(made *Proposal, fate *Fate) *Proposal {
	switch {
	case !q.Settled:
		return made
	case fate.Settlement() == nil:
		return nil
	}
	return made.After(fate.Settlement())
}

// Talks begins to settle a final, and returns the first questions.
func (c *Cut) Talks() (*Talks, []Question) {
	earlier, _ := slices.BinarySearch(c.Neighbours(), c.region)
	t := &Talks{
		own: c.Proposal(), neighbours: c.Neighbours(), rivals: tracking.NewRivals(),
		made: make([]*Proposal, len(c.Neighbours())), settled: make([]*Proposal, earlier),
	}
	return t, t.questions(len(t.made), false)
}

func (t *Talks) questions(count int, settled bool) (questions []Question) {
	for _, index := range t.neighbours[:count] {
		questions = append(questions, Question{index, t.own.TimeMs, settled})
	}
	return questions
}

// Hear takes the answer to a question, and returns any more that it raises.
func (t *Talks) Hear(q Question, answer *Proposal) []Question {
	k := slices.Index(t.neighbours, q.Region)
	if q.Settled {
		t.settled[k] = answer
		return nil
	}
	if t.made[k] = answer; t.disputed {
		return nil
	}
	if t.rivals.Add(answer); !t.own.SettleWith(t.rivals).Amends() {
		return nil
	}
	t.disputed = true
	return t.questions(len(t.settled), true)
}

// Disputed reports whether the proposals call for a change. Only the log can then settle the final.
func (t *Talks) Disputed() bool { return t.disputed }

// Complete reports whether there is no more to learn.
func (t *Talks) Complete() bool { return len(t.Awaited()) == 0 }

// Awaited returns the regions that there is more to learn of.
func (t *Talks) Awaited() (regions []int) {
	for k, p := range t.known() {
		if p == nil {
			regions = append(regions, t.neighbours[k])
		}
	}
	return regions
}

// Settlement returns the best that can be logged now.
func (t *Talks) Settlement() *Settlement {
	if !t.disputed {
		return &Settlement{TimeMs: t.own.TimeMs}
	}
	return t.own.Settle(t.known())
}

func (t *Talks) known() []*Proposal {
	if !t.disputed {
		return t.made
	}
	return slices.Concat(t.settled, t.made[len(t.settled):])
}
