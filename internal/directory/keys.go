package directory

import (
	"strings"

	"coastpic/api"
)

// Two conditions of a write are facts, which every release judges alike.

// conditionsLastMs is far longer than any write is under way.
const conditionsLastMs = 3_600_000

// KeyFact claims the id of an act that only sectors log, such as an acknowledgement. No entry is made with it meanwhile.
func KeyFact(act *api.Act, nowMs int64) *Fact {
	claim := TextFact(Key, act.ID, act.Request+" "+act.Credential)
	claim.ForgetMs = nowMs + conditionsLastMs
	return claim
}

// KeyIsTaken reports whether another request has an act's id.
func (s State) KeyIsTaken(act *api.Act) bool {
	if entry := s.Entry(act.ID); entry != nil {
		return !act.Retries(&entry.Act)
	}
	claim := s.Fact(Key, act.ID)
	if claim == nil {
		return false
	}
	request, credential, _ := strings.Cut(claim.Text(), " ")
	return !act.Retries(&api.Act{Request: request, Credential: credential})
}

// UndoneFact is logged with the undo of an act, and refuses any write that has counted on that act.
func UndoneFact(id string, nowMs int64) *Fact {
	return &Fact{Kind: Undone, Key: id, ForgetMs: nowMs + conditionsLastMs}
}
