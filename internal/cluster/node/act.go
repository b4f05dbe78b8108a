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
)

const (
	actWithin = 5 * time.Second
	actBytes  = 64 << 10
)

// act is logAct, for an administrator's act.
func (n *node) act(w http.ResponseWriter, r *http.Request, sector int, act api.Act) (_ api.Act, done bool) {
	if r.Header.Get("Idempotency-Key") != "" {
		content, _ := json.Marshal(act) // it came as JSON
		act.Request = desk.Digest(r, content)
	}
	return n.logAct(w, r, sector, act)
}

// logAct logs a request's act in a sector, and returns it with its id, its author and its second of effect once a majority
// has it and this node has applied it. If it cannot, or the sector refuses the act, it answers the request.
// The header Idempotency-Key becomes the act's id, so that a request can safely be sent again.
func (n *node) logAct(w http.ResponseWriter, r *http.Request, sector int, act api.Act) (_ api.Act, done bool) {
	act.ID, act.By = cmp.Or(r.Header.Get("Idempotency-Key"), rand.Text()), credential.Caller(r.Context()).Who()
	act.Subject = credential.Caller(r.Context()).Subject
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
	if receipt.Verdict == api.Invalid && n.hasLeft(ctx, sector, &act) {
		answer.Errorf(w, http.StatusServiceUnavailable, "the site has just gone to the new half of its sector: send it again")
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

// hasLeft reports whether an act is about a site that a division has taken from a sector.
func (n *node) hasLeft(ctx context.Context, sector int, act *api.Act) bool {
	site := act.SiteID
	if act.Site != nil {
		site = act.Site.ID
	}
	if site == "" {
		return false
	}
	_ = n.replicas.HearAll(ctx) // or else it goes by what it has heard
	home, known := n.replicas.Home(site)
	return known && home != sector
}
