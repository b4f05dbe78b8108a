package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	firstPause   = 50 * time.Millisecond
	longestPause = time.Second
)

// errNoNode marks a status that no node gives to that request, and so came from something in front of it.
var errNoNode = errors.New("what answers at this URL is not a node")

// errOneLine marks a failure at a node that is taking other scans.
var errOneLine = errors.New("one connection of several failed")

// lasting reports whether every node would give the same answer, however often asked.
func lasting(err error) bool {
	e, ok := errors.AsType[*StatusError](err)
	return ok && e.Status < 500 && e.Status != http.StatusTooManyRequests && e.Status != http.StatusRequestTimeout && !refuses(err)
}

// inNodesWords reports whether an answer explains itself as a node's do.
func inNodesWords(err error) bool {
	e, ok := errors.AsType[*StatusError](err)
	return ok && e.explanation() != ""
}

// refuses reports whether a node will fail so until a person mends something. That may be the one node, or this client.
func refuses(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || deniesToken(err) || errors.Is(err, errNoNode)
}

// markNoNode tells a proxy's "not found" from a node's, which would end the request.
func markNoNode(err error) error {
	if lasting(err) && lacksRoute(err) && !inNodesWords(err) {
		return fmt.Errorf("%w: %w", errNoNode, err)
	}
	return err
}

func lacksRoute(err error) bool {
	e, ok := errors.AsType[*StatusError](err)
	return ok && (e.Status == http.StatusNotFound || e.Status == http.StatusMethodNotAllowed)
}

func deniesToken(err error) bool {
	e, ok := errors.AsType[*StatusError](err)
	return ok && (e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden)
}

// round is how each node has failed one request, since all had last been tried.
type round []error

// refusal returns some node's refusal, or nil.
func (r round) refusal() error {
	if i := slices.IndexFunc(r, refuses); i >= 0 {
		return r[i]
	}
	return nil
}

// note takes a node's failure. Once all have failed it returns a refusal if that is hopeless, and otherwise begins another round.
func (r round) note(node int64, err error) (refusal error) {
	if r[node] = err; slices.Contains(r, nil) {
		return nil
	}
	if r.hopeless() {
		return r.refusal()
	}
	clear(r)
	return nil
}

// hopeless reports whether every node has refused. That most deny the token is enough, or one dead node would hide that it is revoked.
func (r round) hopeless() bool {
	refused, denied := 0, 0
	for _, err := range r {
		if refuses(err) {
			refused++
		}
		if deniesToken(err) {
			denied++
		}
	}
	return refused == len(r) || denied > len(r)/2
}

// persist calls attempt with one node after another, until it succeeds or fails for good.
// One failure may be one node's, so the next is tried at once. After more it pauses, for longer each time.
func (c *Client) persist(ctx context.Context, attempt func(node *node) error) error {
	return c.persistUntil(ctx, time.Time{}, attempt)
}

// persistUntil does not try again after a time, unless that is zero.
func (c *Client) persistUntil(ctx context.Context, until time.Time, attempt func(node *node) error) error {
	nodes := int64(len(c.config.URLs))
	failures := make(round, nodes)
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstPause), longestPause) {
		current, start := c.current.Load(), time.Now()
		index := current
		for refuses(failures[index%nodes]) { // other requests have come round to it again
			index += c.step
		}
		node := c.node(index)
		err := markNoNode(attempt(node))
		if lasting(err) && !inNodesWords(err) { // a proxy may refuse what the other nodes would take
			c.current.CompareAndSwap(current, index+c.step)
		}
		if err == nil || lasting(err) {
			return err
		}
		if errors.Is(err, errNoRoom) {
			return errors.Join(cmp.Or(ctx.Err(), context.DeadlineExceeded), err)
		}
		// Also at a deadline, or callers with short ones would never leave a dead node.
		if !errors.Is(ctx.Err(), context.Canceled) && !errors.Is(err, errOneLine) {
			c.current.CompareAndSwap(current, index+c.step) // requests that fail together move on by one node, not by one each
		}
		if err = fmt.Errorf("%s: %w", node.url, err); ctx.Err() != nil {
			return errors.Join(ctx.Err(), err, failures.refusal())
		}
		if time.Since(start) > historyPatience { // a stream has run, and what went before is out of date
			clear(failures)
		}
		if refusal := failures.note(index%nodes, err); refusal != nil {
			return refusal
		}
		if c.config.OnFailure != nil {
			c.config.OnFailure(err)
		}
		if !until.IsZero() && time.Now().After(until) {
			return errors.Join(context.DeadlineExceeded, err, failures.refusal())
		}
		if time.Since(start) > longestPause {
			pause = 0 // a long attempt was pause enough
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2+1)):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err, failures.refusal())
		}
	}
}
