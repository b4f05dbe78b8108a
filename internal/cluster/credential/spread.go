package credential

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// Most of a sector's replicas that are cut off together cannot tell that from the others' being down, and must go on with the
// tokens that they know. So a revocation is confirmed only once most replicas of every sector have it. Whichever majority goes on
// after that has one of them in it, and its polls tell the rest.

// spreadsWithin is several polls, and long enough for a node that has been cut off to be missed.
const spreadsWithin = 2 * time.Second

// AwaitSpread follows the Record of a revocation, and says where that cannot be relied on yet.
func (l *Ledger) AwaitSpread(ctx context.Context, c Credential) error {
	told := map[string]bool{l.name: true}
	// A node that holds no sector honours tokens too. If it can be heard it is given the time to learn, though it cannot withhold the confirmation.
	awaited := func() bool {
		return len(untold(l.log.Logs(), told)) > 0 || slices.ContainsFunc(l.reachable(), func(node log.NodeState) bool { return !told[node.Name] })
	}
	for until := time.Now().Add(spreadsWithin); awaited() && time.Now().Before(until); {
		if !sleep.For(ctx, pollsApart) {
			return ctx.Err()
		}
		l.askWhoKnows(ctx, c, told)
	}
	if logs := untold(l.log.Logs(), told); len(logs) > 0 {
		return fmt.Errorf("the revocation is logged, but most nodes of %s have not heard of it, and honour the token if they are running: "+
			"revoke it again once they are back, to be sure", strings.Join(logs, ", "))
	}
	return nil
}

// askWhoKnows has every node list the part of its table where a revocation belongs, and adds those that have it.
func (l *Ledger) askWhoKnows(ctx context.Context, c Credential, told map[string]bool) {
	const within = pollWithin / 5 // a node that has just died must not hold it up
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	q := question{NowMs: l.log.NowMs(), ToAll: true}
	q.Sums = l.summary(q.NowMs)
	part, _ := c.fingerprint()
	q.Sums[part]++
	for _, t := range l.gather(ctx, len(l.reachable()), q) {
		if slices.ContainsFunc(t.Credentials, func(known Credential) bool { return known.Revoked && known.key() == c.key() }) {
			told[t.signer.Subject.CommonName] = true
		}
	}
}

func (l *Ledger) reachable() []log.NodeState {
	return slices.DeleteFunc(l.log.Nodes(), func(node log.NodeState) bool { return !node.Reachable })
}

// untold returns the sectors' logs that could go on without any of some nodes.
func untold(all []log.State, told map[string]bool) (logs []string) {
	canGoOn := func(voters []string) bool {
		others := slices.DeleteFunc(slices.Clone(voters), func(node string) bool { return told[node] })
		return 2*len(others) >= max(len(voters), 1) // of an even number, as during a move, half may be enough
	}
	for _, s := range all {
		if s.ID != LogName && slices.ContainsFunc(s.Voters, canGoOn) {
			logs = append(logs, s.ID)
		}
	}
	return logs
}
