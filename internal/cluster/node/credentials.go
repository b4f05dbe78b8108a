package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/logbook"
)

const (
	credentialBytes  = 4096
	credentialWithin = 5 * time.Second
)

// Credentials is the answer to GET /v1/credentials.
type Credentials struct {
	Credentials []credential.Credential `json:"credentials"`
}

func (n *node) listCredentials(w http.ResponseWriter, _ *http.Request) {
	all := n.ledger.List()
	for i := range all {
		all[i].SHA256 = ""
	}
	answer.JSON(w, http.StatusOK, Credentials{all})
}

// me tells callers who they are, so that a console offers only what its user may do.
func me(w http.ResponseWriter, r *http.Request) {
	c := credential.Caller(r.Context())
	c.Name, c.SHA256 = c.Who(), ""
	answer.JSON(w, http.StatusOK, c)
}

func (n *node) issueCredential(w http.ResponseWriter, r *http.Request) {
	var wanted credential.Credential
	err := decodeBody(w, r, credentialBytes, &wanted)
	if err == nil {
		err = wanted.Check()
	}
	if err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	if wanted.Role == credential.Site {
		known, ok := n.hasSite(w, r, wanted.Site)
		if ok && !known {
			answer.Errorf(w, http.StatusBadRequest, "site %q is unknown: add it with PUT /v1/sites/ID", wanted.Site)
		}
		if !known {
			return
		}
	}
	if !n.checkScope(w, r, wanted) {
		return
	}
	if wanted.Expired(n.log.NowMs()) {
		answer.Errorf(w, http.StatusBadRequest, `"expires_ms" has passed already: leave it out for a year`)
		return
	}
	wanted.Subject, wanted.Member = "", nil // only the provider and a node can give those
	wanted.Name, wanted.Note = credential.Redact(wanted.Name), credential.Redact(wanted.Note)
	n.issue(w, r, credential.Issue(wanted, n.log.NowMs()))
}

func (n *node) issue(w http.ResponseWriter, r *http.Request, issued credential.Issued) {
	logbook.Describe(r.Context(), describe(issued.Credential))
	if n.record(w, r, issued.Credential) {
		issued.SHA256 = ""
		answer.JSON(w, http.StatusCreated, issued)
	}
}

func describe(c credential.Credential) string {
	return fmt.Sprintf("%s credential %s of %s", c.Role, c.ID, cmp.Or(c.Site, c.Who()))
}

func (n *node) revokeCredential(w http.ResponseWriter, r *http.Request) {
	all := n.ledger.List()
	i := slices.IndexFunc(all, func(c credential.Credential) bool { return c.ID == r.PathValue("id") })
	if i < 0 {
		answer.Errorf(w, http.StatusNotFound, "there is no credential %.40q: `coastpic credential list` shows their ids", credential.Redact(r.PathValue("id")))
		return
	}
	c, nowMs := all[i], n.log.NowMs()
	if c.Administers(nowMs) {
		others := slices.DeleteFunc(slices.Insert(all, 0, credential.Caller(r.Context())), func(other credential.Credential) bool {
			return !other.Administers(nowMs) || other.ID == c.ID
		})
		if len(others) == 0 {
			answer.Errorf(w, http.StatusConflict, "this is the last administrator's credential: issue another first")
		} else {
			n.revoke(w, r, c, others[0])
		}
		return
	}
	if c.Role == credential.Node && !c.Revoked && !slices.ContainsFunc(all, func(other credential.Credential) bool { return other.Renews(c) }) {
		answer.Errorf(w, http.StatusConflict, "this is the newest certificate of node %s: renew it first, or drain the node", c.Name)
		return
	}
	n.revoke(w, r, c)
}

func (n *node) revoke(w http.ResponseWriter, r *http.Request, c credential.Credential, survivors ...credential.Credential) {
	logbook.Describe(r.Context(), describe(c))
	if c.Revoked = true; !n.record(w, r, c, survivors...) {
		return
	}
	// Its own revocation has ended the request.
	if untold := n.directory.Spread(context.WithoutCancel(r.Context())); len(untold) > 0 {
		answer.Errorf(w, http.StatusServiceUnavailable, "the revocation is logged, but most nodes of %s have not heard of it, and honour the token if they are running: "+
			"revoke it again once they are back, to be sure", strings.Join(untold, ", "))
		return
	}
	c.SHA256 = ""
	answer.JSON(w, http.StatusOK, c)
}

// record makes a change durable. If it cannot, it answers the request.
func (n *node) record(w http.ResponseWriter, r *http.Request, c credential.Credential, survivors ...credential.Credential) bool {
	ctx := r.Context()
	if c.ID == credential.Caller(ctx).ID { // its own revocation ends the request
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, credentialWithin)
	defer cancel()
	if err := n.ledger.Record(ctx, c, survivors...); errors.Is(err, credential.ErrNoSurvivor) {
		answer.Errorf(w, http.StatusConflict, "%v", err)
		return false
	} else if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v: try again when a majority of the nodes is up", err)
		return false
	}
	return true
}
