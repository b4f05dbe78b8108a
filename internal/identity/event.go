package identity

// Kind says what has happened to an id.
type Kind uint8

// The kinds of event.
const (
	// Born means that the id has come into the picture, for the first time or again. From then on it means its own track.
	Born Kind = iota + 1
	// Renamed means that its vessel goes on as the Other, which has no past of its own.
	Renamed
	// Joined means that it has left the picture, and that the Other shows its sources. It may yet prove to be a vessel of its own.
	Joined
	// Parted means that the Other has come out of a track with most of the id's sources. If the id is still shown, that changes nothing.
	Parted
	// Returned means that the id is new, and that its vessel may be one of the Candidates. See Returns.
	Returned
	// Lost means that its vessel is no longer remembered, so that its former ids need not be.
	Lost
	// Left means that its vessel is not the one that it had passed into after all, and is not shown.
	Left
)

// Event is something that has happened to an id.
type Event struct {
	Kind      Kind
	TimeMs    int64
	ID, Other string
	// Ruled means that an operator has joined the two.
	Ruled      bool
	Candidates []Candidate // likeliest first
}

// Candidate is an id that a vessel may have had before a gap, with the odds of that against its being a newcomer.
type Candidate struct {
	ID   string
	Odds float64
}

// Returns settles the Returned events of one step. It gives a Joined for each candidate that is far likelier to be one
// newcomer than all else that either could be. A wrong link brings another vessel's note, and a missing one only leaves a note behind.
func Returns(events []Event) (joins []Event) {
	const plainOdds, newcomerOdds = 10, 10
	ofCandidate := map[string]float64{}
	for _, e := range events {
		for _, c := range e.Candidates {
			ofCandidate[c.ID] += c.Odds
		}
	}
	for _, e := range events {
		if len(e.Candidates) == 0 {
			continue
		}
		best := e.Candidates[0]
		rivals := newcomerOdds + ofCandidate[best.ID] - best.Odds
		for _, c := range e.Candidates[1:] {
			rivals += c.Odds
		}
		if best.Odds >= plainOdds*rivals {
			joins = append(joins, Event{Kind: Joined, TimeMs: e.TimeMs, ID: best.ID, Other: e.ID})
		}
	}
	return joins
}
