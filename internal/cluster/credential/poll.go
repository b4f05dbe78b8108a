package credential

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/pki"
)

// A node's own replica of the log may stand still, and most nodes of a large cluster have none. So every node keeps
// asking the log's replicas what its table lacks. The bus is no proof of who answers: a node on an empty disk lets
// in a key that has been revoked. So answers are signed, and a new credential takes two nodes' word.
//
// Replicas that a node cannot hear may be down, or only cut off from it. So it then asks all the others for their revocations.

const (
	pollSubject = "credential.poll"
	pollPurpose = "credentials"
	pollWithin  = 500 * time.Millisecond
	mostReplies = 32
)

type question struct {
	NowMs int64   `json:"now_ms"`
	Sums  summary `json:"sums"`
	ToAll bool    `json:"to_all,omitempty"` // and not to the replicas alone
}

// reply has a snapshot of the parts of a table whose sums differ. Its Through is 0 if the node has no current replica.
type reply struct {
	Snapshot  json.RawMessage `json:"snapshot"`
	Signature pki.Signature   `json:"signature"` // of the question too, and of its inbox, which is never used twice
}

// testimony is a reply whose signature holds.
type testimony struct {
	snapshot
	signer *x509.Certificate
}

// findings are what one poll has shown.
type findings struct {
	sure      bool            // most replicas have answered, so the table lacks nothing that was confirmed before
	through   uint64          // and enough of them had read this far
	undecided map[string]bool // keys for which too few have vouched as yet
}

func signedPart(inbox string, asked, answered []byte) []byte {
	return slices.Concat([]byte(inbox), asked, answered)
}

func (l *Ledger) testify(m *nats.Msg) {
	var q question
	replica := slices.Contains(l.state().Replicas, l.name)
	if json.Unmarshal(m.Data, &q) != nil || !replica && !q.ToAll {
		return
	}
	var s snapshot
	if replica {
		s.Through = l.through.Load() // before the table, which then has at least that
	}
	if s.Through != 0 {
		s.Credentials = l.differing(q.Sums, q.NowMs)
	} else if q.ToAll {
		s.Credentials = revocations(l.differing(q.Sums, q.NowMs))
	}
	text, _ := json.Marshal(s) // it has only strings and numbers
	signature, err := l.identity.Sign(pollPurpose, signedPart(m.Reply, m.Data, text))
	if err == nil {
		text, _ = json.Marshal(reply{text, signature})
		_ = m.Respond(text) // it asks again
	}
}

func revocations(of []Credential) []Credential {
	return slices.DeleteFunc(of, func(c Credential) bool { return !c.Revoked })
}

func (l *Ledger) state() log.State {
	logs := l.log.Logs()
	return logs[slices.IndexFunc(logs, func(s log.State) bool { return s.ID == LogName })]
}

// poll asks the replicas once, and enters what it can believe.
func (l *Ledger) poll(ctx context.Context) findings {
	replicas := l.state().Replicas
	heard, reachable := 0, l.reachable()
	for _, node := range reachable {
		if slices.Contains(replicas, node.Name) {
			heard++
		}
	}
	toAll := l.ready.Load() && (2*heard <= len(replicas) || l.mayHaveLostRevocations())
	if toAll {
		heard = len(reachable)
	}
	nowMs := l.log.NowMs()
	f, answered := l.weigh(l.gather(ctx, heard, question{nowMs, l.summary(nowMs), toAll}))
	f.sure = f.sure && 2*answered >= len(replicas) // of an even number, as during a move, half meet every majority
	return f
}

// mayHaveLostRevocations is true now and then once an admission has given up records of the log. A node without a replica may still know them.
func (l *Ledger) mayHaveLostRevocations() bool {
	const askEvery = time.Second
	due := l.log.Admits(LogName) > 0 && time.Since(l.askedForLost) > askEvery
	if due {
		l.askedForLost = time.Now()
	}
	return due
}

// gather returns once some nodes have answered, or the time is up.
func (l *Ledger) gather(ctx context.Context, nodes int, q question) (all []testimony) {
	ctx, cancel := context.WithTimeout(ctx, pollWithin)
	defer cancel()
	replies := make(chan *nats.Msg, mostReplies)
	inbox, err := l.log.Conn().ChanSubscribe(nats.NewInbox(), replies)
	if err != nil {
		return nil
	}
	defer func() { _ = inbox.Unsubscribe() }() // it fails only once the bus has stopped
	asked, _ := json.Marshal(q)                // it has only plain values
	if l.log.Conn().PublishRequest(pollSubject, inbox.Subject, asked) != nil {
		return nil
	}
	for len(all) < nodes {
		select {
		case m := <-replies:
			if t, sound := l.check(m.Data, inbox.Subject, asked); sound && !slices.ContainsFunc(all, t.sameNode) {
				all = append(all, t)
			}
		case <-ctx.Done():
			return all
		}
	}
	return all
}

func (l *Ledger) check(text []byte, inbox string, asked []byte) (t testimony, sound bool) {
	var r reply
	if json.Unmarshal(text, &r) != nil || json.Unmarshal(r.Snapshot, &t.snapshot) != nil {
		return t, false
	}
	signer, err := l.identity.Peer(r.Signature, pollPurpose, signedPart(inbox, asked, r.Snapshot))
	t.signer = signer
	return t, err == nil && l.CheckPeer(signer) == nil
}

func (t testimony) sameNode(other testimony) bool {
	return t.signer.Subject.CommonName == other.signer.Subject.CommonName
}

// weigh enters what enough nodes say, and returns how many had anything to say.
func (l *Ledger) weigh(all []testimony) (f findings, answered int) {
	rumours := NewTable(nil)
	for _, t := range all {
		rumours.Enter(0, t.Credentials...)
	}
	all = slices.DeleteFunc(all, func(t testimony) bool { return rumours.CheckPeer(t.signer) != nil })
	for _, t := range all {
		if l.ready.Load() { // it then knows whose word is void, so any one node's is enough to take a right away
			l.Enter(0, revocations(slices.Clone(t.Credentials))...)
		}
	}
	all = slices.DeleteFunc(all, func(t testimony) bool { return t.Through == 0 })

	vouchers := map[Credential]map[*x509.Certificate]bool{}
	f.undecided = map[string]bool{}
	for _, t := range all {
		for _, c := range t.Credentials {
			said := c
			said.Member = nil // a node's addresses may have changed under one key
			if vouchers[said] == nil {
				vouchers[said] = map[*x509.Certificate]bool{}
			}
			vouchers[said][t.signer] = true
			believed := len(vouchers[said]) >= l.witnesses
			if f.undecided[c.key()] = !believed; believed {
				l.Enter(0, c)
			}
		}
	}
	if f.sure = len(all) >= l.witnesses; f.sure {
		slices.SortFunc(all, func(a, b testimony) int { return cmp.Compare(b.Through, a.Through) })
		f.through = all[l.witnesses-1].Through
	}
	return f, len(all)
}
