package directory

import (
	"cmp"
	"encoding/json"
	"slices"
)

// Kind says what a fact is about. The directory gives no kind a rule of its own, so a new one needs only a name.
type Kind string

// The kinds.
const (
	Credential Kind = "credential"  // by its id; of rank Revoked once it is
	Home       Kind = "home"        // by site: the id of the sector that it joined. A division may since have moved it
	FirstToken Kind = "first_token" // by site: the id of the credential that it was given as it joined
	Site       Kind = "site"        // by its id: a ListedSite
	Listing    Kind = "listing"     // by sector: the facts of the kind Site have all of its own
	Shape      Kind = "shape"       // of the coast, with no key; its rank is its number of regions
	Parting    Kind = "parting"     // by sector: while its rank is odd, it is to leave the nodes of the one that it divided from
	Recorders  Kind = "recorders"   // with no key: by sector, the nodes that the planner would have record. Each change raises its rank
	Imported   Kind = "imported"    // by log: the directory has what that held before there was a directory
	Key        Kind = "key"         // by an act's id: see KeyFact
	Undone     Kind = "undone"      // likewise: see UndoneFact
	Unproven   Kind = "unproven"    // by cluster, log and resumption: an UnprovenTime
)

// Revoked is the rank of a credential that has been.
const Revoked = 1

// Fact is a value under a kind and a key. The first stands, until one of a higher rank replaces it.
type Fact struct {
	Kind     Kind            `json:"kind"`
	Key      string          `json:"key,omitempty"`
	Rank     int             `json:"rank,omitempty"`
	Value    json.RawMessage `json:"value,omitempty"`
	ForgetMs int64           `json:"forget_ms,omitempty"` // from when it is of no use; never, if zero
}

// Of returns a state that has only some facts.
func Of(facts ...*Fact) State { return State{}.withFacts(facts) }

// TextFact returns a fact whose value is a text.
func TextFact(kind Kind, key, text string) *Fact {
	value, _ := json.Marshal(text) // a string cannot fail
	return &Fact{Kind: kind, Key: key, Value: value}
}

// Text undoes TextFact. It is empty for no fact.
func (f *Fact) Text() string { return valueOf[string](f) }

func valueOf[T any](f *Fact) (value T) {
	if f != nil {
		_ = json.Unmarshal(f.Value, &value) // one of another type counts as none
	}
	return value
}

func compareFacts(a, b *Fact) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Key, b.Key))
}

// Fact returns the one that stands, or nil.
func (s State) Fact(kind Kind, key string) *Fact {
	if at, found := slices.BinarySearchFunc(s.Facts, &Fact{Kind: kind, Key: key}, compareFacts); found {
		return s.Facts[at]
	}
	return nil
}

// Has reports whether a fact would change nothing.
func (s State) Has(f *Fact) bool {
	at, found := slices.BinarySearchFunc(s.Facts, f, compareFacts)
	return found && s.Facts[at].Rank >= f.Rank
}

// Lacking returns those of some facts that would change the state.
func (s State) Lacking(facts []*Fact) []*Fact { return slices.DeleteFunc(slices.Clone(facts), s.Has) }

// Revocations returns the revoked credentials among some facts.
func Revocations(facts []*Fact, nowMs int64) []*Fact {
	return slices.DeleteFunc(slices.Clone(facts), func(f *Fact) bool { return f.Kind != Credential || f.Rank != Revoked || f.forgotten(nowMs) })
}

func (f *Fact) forgotten(nowMs int64) bool { return f.ForgetMs != 0 && f.ForgetMs <= nowMs }

func (s State) withFacts(facts []*Fact) State {
	if facts = s.Lacking(facts); len(facts) > 0 {
		s.Facts = slices.Clone(s.Facts)
	}
	for _, f := range facts {
		switch at, found := slices.BinarySearchFunc(s.Facts, f, compareFacts); {
		case !found:
			s.Facts = slices.Insert(s.Facts, at, f)
		case s.Facts[at].Rank < f.Rank:
			s.Facts[at] = f
		}
	}
	return s
}
