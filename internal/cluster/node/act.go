package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

const (
	actWithin   = 5 * time.Second
	claimWithin = 2 * time.Second
	actBytes    = 64 << 10
)

// act is logAct, for what an administrator does to one sector.
func (n *node) act(w http.ResponseWriter, r *http.Request, sector int, act api.Act) (_ api.Act, done bool) {
	if act = digested(r, act); act.Request != "" && !n.claim(w, r, act) {
		return act, false
	}
	return n.logAct(w, r, sector, act)
}

// claim tells the directory of the key of an act that only sectors log, and answers the request if another has that key.
// Such acts must work without the directory, so it is not awaited for long.
func (n *node) claim(w http.ResponseWriter, r *http.Request, act api.Act) bool {
	act = sign(r, act)
	ctx, cancel := context.WithTimeout(r.Context(), claimWithin)
	defer cancel()
	state, claim := n.directory.Logged(), directory.KeyFact(&act, n.log.NowMs())
	if !state.Has(claim) && state.Entry(act.ID) == nil {
		if after, err := n.ledger.Write(ctx, directory.Record{Facts: []*directory.Fact{claim}}); err == nil {
			state = after
		}
	}
	taken := state.KeyIsTaken(&act)
	if taken {
		answer.Errorf(w, http.StatusConflict, "%s", sector.KeyTaken)
	}
	return !taken
}

// digested lets an administrator's act be told from another with the same key.
func digested(r *http.Request, act api.Act) api.Act {
	if r.Header.Get("Idempotency-Key") != "" {
		content, _ := json.Marshal(act) // it came as JSON
		act.Request, act.Credential = desk.Digest(r, content), desk.CredentialDigest(r)
	}
	return act
}

// sign gives a request's act its author. The header Idempotency-Key becomes its id, so that a request can safely be sent again.
func sign(r *http.Request, act api.Act) api.Act {
	caller := credential.Caller(r.Context())
	act.ID, act.By, act.Subject = cmp.Or(r.Header.Get("Idempotency-Key"), rand.Text()), caller.Who(), caller.Subject
	return act
}

// logAct logs a request's act in a sector, and returns it with its id, its author and its second of effect once a majority
// has it and this node has applied it. If it cannot, or the sector refuses the act, it answers the request.
func (n *node) logAct(w http.ResponseWriter, r *http.Request, sector int, act api.Act) (_ api.Act, done bool) {
	act = sign(r, act)
	ctx, cancel := context.WithTimeout(r.Context(), actWithin)
	defer cancel()
	receipt, err := n.replicas.Act(ctx, sector, act)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "it may or may not have been logged: send it again, to another node if you can: %v", err)
		return act, false
	}
	if receipt.Taken {
		answer.Errorf(w, http.StatusConflict, "%s", receipt.Reason)
		return act, false
	}
	if receipt.Verdict == api.Invalid {
		answer.Errorf(w, http.StatusBadRequest, "%s", receipt.Reason)
		return act, false
	}
	act.EffectMs = receipt.EffectMs
	n.logger.Info("logged an act", "id", credential.Redact(act.ID), "kind", act.Kind, "by", act.By, "effect_ms", act.EffectMs, "verdict", receipt.Verdict)
	return act, true
}
