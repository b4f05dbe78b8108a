package replica

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/region"
	"coastpic/internal/sleep"
	"coastpic/internal/tracking"
)

// A site's claims are voted on by the nodes that hold the log of the region where it stands. Each keeps
// the first claim that it sees, so no two rivals can both get a majority. The votes are kept in memory
// only, since a third write to disk would slow every acknowledgement. What a node has forgotten in a
// restart is made up for by the ledgers of a voter that has read its logs as far as that restart.

const (
	clockSlackMs = 500
	// stakesPerQuestion keeps a huge scan's claim under the limit on a message.
	stakesPerQuestion = 1 << 14
	stakeBytes        = 16
	voteAgainAfter    = 20 * time.Millisecond
	// A majority is waited for this long. To ask busy voters again any sooner throws their answers away, and makes them busier.
	votesWithin = time.Second
)

var errNoVotes = errors.New("no majority of the nodes that hold the site's region has answered")

func claimSubject(node string) string { return "replica.claims." + node }

// Claim claims the identities of a scan's parts, and returns the parts as they must be logged.
func (s *Set) Claim(ctx context.Context, parts []region.Part) ([]region.Part, error) {
	layout := s.Layout()
	if len(parts) == 0 || len(layout.Regions) == 1 {
		return parts, nil
	}
	claim, objections, before := region.ClaimOf(parts), region.Objections{}, 0
	index, _ := layout.SiteIndex(claim.Site)
	arbiter := s.FirstLayout.Home(layout.Coast.Sites[index].Lat, layout.Coast.Sites[index].Lon)
	for stakes := range slices.Chunk(claim.Stakes, stakesPerQuestion) {
		claim.Stakes = stakes
		upheld, decided := s.poll(ctx, s.placement(arbiter).Replicas, claim)
		for ; !decided; upheld, decided = s.poll(ctx, s.placement(arbiter).Replicas, claim) {
			if !sleep.For(ctx, voteAgainAfter) {
				return parts, errNoVotes
			}
		}
		for place, judge := range upheld {
			if judge >= 0 && judge < len(s.Layout().Regions) { // a voter may have another coast file
				objections[before+place] = judge
			}
		}
		before += len(stakes)
	}
	return objections.Redirect(parts), nil
}

// vote is one node's answer to a claim.
type vote struct {
	Objections region.Objections `json:",omitempty"`
	// StartMs is when the node started, if it may have voted on the same scan before that.
	StartMs int64 `json:",omitempty"`
	// ReadMs is how far it has read every log that it holds.
	ReadMs int64
}

// poll returns the objections to those reports that no majority has let pass. It waits for more than a
// majority only if there are some.
func (s *Set) poll(ctx context.Context, voters []string, claim region.Claim) (upheld region.Objections, decided bool) {
	question, answers := appendClaim(nil, claim), make(chan *vote, len(voters))
	for _, node := range voters {
		go func() { answers <- s.ask(node, claim, question) }()
	}
	var votes []vote
	var stragglers <-chan time.Time
	overdue := time.After(askAgainAfter)
	for range voters {
		if len(votes) > len(voters)/2 {
			stragglers = overdue
		}
		select {
		case <-stragglers:
			return upheld, decided
		case v := <-answers:
			if v != nil {
				votes = append(votes, *v)
			}
		case <-ctx.Done():
			return nil, false
		}
		if upheld, decided = count(votes, len(voters)/2+1); decided && len(upheld) == 0 {
			break
		}
	}
	return upheld, decided
}

func count(votes []vote, majority int) (upheld region.Objections, decided bool) {
	upheld, against := region.Objections{}, map[int]int{}
	var startMs, readMs int64
	for _, v := range votes {
		startMs, readMs = max(startMs, v.StartMs), max(readMs, v.ReadMs)
	}
	for _, v := range votes {
		for place, judge := range v.Objections {
			// A node that has forgotten cannot outvote one that remembers.
			if against[place]++; len(votes)-against[place] < majority || startMs > 0 {
				upheld[place] = judge
			}
		}
	}
	return upheld, len(votes) >= majority && readMs >= startMs
}

// ask returns a node's vote, or nil. It outlasts the poll, so that the slowest voter is told too.
func (s *Set) ask(node string, claim region.Claim, question []byte) (v *vote) {
	if node == s.Node {
		return s.vote(claim)
	}
	answer, err := s.Log.Conn().Request(claimSubject(node), question, votesWithin)
	if err != nil || json.Unmarshal(answer.Data, &v) != nil {
		return nil
	}
	return v
}

func (s *Set) answerClaim(question *nats.Msg) {
	if claim, ok := decodeClaim(question.Data); ok {
		answer, _ := json.Marshal(s.vote(claim)) // it cannot fail
		_ = question.Respond(answer)             // the gateway asks again
	}
}

func (s *Set) vote(claim region.Claim) *vote {
	nowMs := s.Log.NowMs()
	v := &vote{ReadMs: nowMs}
	if startMs := nowMs - time.Since(s.started).Milliseconds(); s.register.Open(claim.TimeMs, startMs) && s.register.Open(claim.TimeMs, nowMs) {
		v.StartMs = startMs
	}
	regions := make([]*region.Region, len(s.Layout().Regions))
	for index := range regions {
		if r := s.local(index); r != nil {
			v.ReadMs, regions[index] = min(v.ReadMs, r.clockMs.Load()), r.region.Load()
		} else if holders := s.placement(index).Replicas; len(holders) == 0 || slices.Contains(holders, s.Node) {
			v.ReadMs = 0
		}
	}
	v.Objections = s.register.Enter(claim, nowMs, regions)
	return v
}

func appendClaim(b []byte, claim region.Claim) []byte {
	order := binary.LittleEndian
	b = slices.Grow(b, stakeBytes*(1+len(claim.Stakes))+len(claim.Site))
	b = order.AppendUint64(order.AppendUint64(b, uint64(claim.TimeMs)), uint64(len(claim.Stakes)))
	for _, stake := range claim.Stakes {
		b = order.AppendUint32(order.AppendUint32(order.AppendUint64(b, uint64(stake.Key)), stake.Value), stake.Home)
	}
	return append(b, claim.Site...)
}

func decodeClaim(b []byte) (claim region.Claim, ok bool) {
	order := binary.LittleEndian
	if len(b) < stakeBytes || order.Uint64(b[8:]) >= uint64(len(b)/stakeBytes) {
		return claim, false
	}
	claim.TimeMs, claim.Stakes = int64(order.Uint64(b)), make([]region.Stake, order.Uint64(b[8:]))
	for i := range claim.Stakes {
		b = b[stakeBytes:]
		claim.Stakes[i] = region.Stake{Key: tracking.Key(order.Uint64(b)), Value: order.Uint32(b[8:]), Home: order.Uint32(b[12:])}
	}
	claim.Site = string(b[stakeBytes:])
	return claim, true
}
