package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/limits"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/share"
	"coastpic/internal/cluster/signin"
)

const (
	proofBytes = 16 << 10
	// Anyone may ask, and each request is passed to the provider. A whole watch may change at once, at one address.
	signInsPerSecond = 50
	signInsAtOnce    = 1000
	// Each sign-in is a record, and the logbook keeps only so many. A whole watch may share one account.
	personSignsInEvery  = time.Minute
	personSignInsAtOnce = 500
)

// withProvider guards the two routes that need no token, since they are how a person gets one.
func (n *node) withProvider(next http.HandlerFunc) http.HandlerFunc {
	byAddress := share.NewRations(signInsPerSecond, signInsAtOnce)
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		switch {
		case n.config.SignIn == nil:
			answer.Errorf(w, http.StatusNotFound, "this cluster has no sign-in provider: use a token")
		case !byAddress.Allow(share.Address(r.RemoteAddr)):
			answer.Errorf(w, http.StatusTooManyRequests, "too many are signing in from this address: try again, or another node")
		default:
			next(w, r)
		}
	}
}

func (n *node) beginSignIn(w http.ResponseWriter, r *http.Request) {
	address, err := n.provider.Address(r.Context())
	if err != nil {
		n.refuseSignIn(w, r, err)
		return
	}
	answer.JSON(w, http.StatusOK, map[string]string{"url": address})
}

// finishSignIn gives a person a credential that is logged like any other, so every node honours it.
func (n *node) finishSignIn() http.HandlerFunc {
	byPerson := share.NewRations(rate.Every(personSignsInEvery), personSignInsAtOnce)
	return func(w http.ResponseWriter, r *http.Request) {
		var proof signin.Proof
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, proofBytes)).Decode(&proof); err != nil {
			answer.Errorf(w, http.StatusBadRequest, "send code, code_verifier and redirect_uri as JSON: %v", err)
			return
		}
		person, err := n.provider.Identify(r.Context(), proof)
		if err != nil {
			n.refuseSignIn(w, r, err)
			return
		}
		if !byPerson.Allow(person.Holder()) {
			answer.Errorf(w, http.StatusTooManyRequests, "this person has signed in too often: try again in a minute")
			return
		}
		person.ExpiresMs = n.log.NowMs() + n.config.SignIn.Lifetime().Milliseconds()
		issued := credential.Issue(person, n.log.NowMs())
		logbook.Attribute(r.Context(), issued.Credential)
		n.issue(w, r, issued)
	}
}

func (n *node) refuseSignIn(w http.ResponseWriter, r *http.Request, err error) {
	n.logger.Warn("sign-in failed", "from", r.RemoteAddr, "error", err)
	logbook.Describe(r.Context(), err.Error())
	switch {
	case errors.Is(err, signin.ErrUnproven):
		answer.Errorf(w, http.StatusUnauthorized, "%v", err)
	case errors.Is(err, signin.ErrNoRole):
		answer.Errorf(w, http.StatusForbidden, "%v", err)
	default:
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
	}
}

// signOut revokes the caller's sign-in. A token that an administrator issued may be shared, and is left alone.
// A person's requests take turns, or each of a thousand at once would be a record, and push the logbook's out.
func (n *node) signOut() http.HandlerFunc {
	oneByOne := limits.Turns{AtOnce: 1}
	return func(w http.ResponseWriter, r *http.Request) {
		oneByOne.Run(w, r, func(endTurn func()) {
			defer context.AfterFunc(limits.UntilRevoked(r.Context()), endTurn)() // the next need not wait until the revocation has spread
			switch c := credential.Caller(r.Context()); {
			case !c.IsSignIn():
				answer.Errorf(w, http.StatusConflict, "this token is not a sign-in: only an administrator can revoke it")
			case n.ledger.Revoked(c):
				refuseCaller(w, credential.ErrUnknown)
			default:
				n.revoke(w, r, c)
			}
		})
	}
}
