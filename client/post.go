package client

import (
	"bytes"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/api/compact"
)

// Post sends a scan until every report has a verdict other than retry. Sending again is safe: a
// report that an earlier attempt saved comes back as a duplicate, and counts once.
//
// After an error any of the reports may be saved or not, unless it is a [StatusError] below 500.
//
// Post each scan on a goroutine of its own. On a link that cannot carry them all, calls for help go first, and then the newest.
func (c *Client) Post(ctx context.Context, scan *api.Scan) (*api.Acknowledgement, error) {
	return c.PostUntil(ctx, scan, time.Time{})
}

// PostUntil is [Client.Post], but stops trying again after a time, with [context.DeadlineExceeded].
// Unlike a context's deadline, that time does not end an attempt that is still getting through.
func (c *Client) PostUntil(ctx context.Context, scan *api.Scan, until time.Time) (*api.Acknowledgement, error) {
	whole := sync.OnceValue(func() request { return c.wholeRequest(scan) })
	ack := new(api.Acknowledgement)
	leaveTurn := func() {}
	defer func() { leaveTurn() }()
	err := c.persistUntil(ctx, until, func(to *target) error {
		err := c.attempt(ctx, until, to, scan, whole, ack)
		if errors.Is(err, compact.ErrNoBase) { // the node has restarted
			err = c.attempt(ctx, until, to, scan, whole, ack)
		}
		if errors.Is(err, errNoRoom) {
			return err
		}
		leaveTurn()
		refusal, refused := errors.AsType[*StatusError](err)
		if refused && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusMethodNotAllowed) {
			err = fmt.Errorf("%w: %w", errNoNode, err)
		}
		if err != nil {
			c.tellFailure(scan, refusal)
		}
		if refused && !lasting(err) && !refuses(err) {
			leaveTurn = c.awaitTurn(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return ack, nil
}

// attempt sends a scan to one node, once the link has room for it. A scan of rounded reports goes as differences.
func (c *Client) attempt(ctx context.Context, until time.Time, to *target, scan *api.Scan, whole func() request, ack *api.Acknowledgement) error {
	r := request{path: "/v1/scans", form: binaryType, encoding: compact.PartEncoding}
	var part *compact.Part
	base := c.sent.baseFor(scan, to.node)
	if r.body, part = compact.EncodePart(scan, base); part == nil || c.config.JSON {
		r, part = whole(), nil
	}
	place, err := c.window.enter(ctx, until, c.rankOf(scan), len(r.body))
	if err != nil {
		return err
	}
	if part != nil {
		c.sent.noteSettingOut(scan)
		time.Sleep(c.window.spacing(place, len(r.body)))
	}
	to.choose() // the node may have failed meanwhile
	if newer := c.sent.baseFor(scan, to.node); part != nil && newer != base {
		base = newer
		r.body, part = compact.EncodePart(scan, base)
	}
	setOut := time.Now()
	r.node, r.connected = to.node, func() { setOut = time.Now() }
	err = c.send(ctx, r, func(body io.Reader) error { return readVerdicts(body, r.form, scan, ack) })
	refusal, refused := errors.AsType[*StatusError](err)
	switch {
	case part != nil && err == nil:
		c.sent.noteAnswer(scan, part, to.node)
	case part != nil && refused && refusal.Status == http.StatusPreconditionFailed:
		c.sent.forget(base)
		err = compact.ErrNoBase
	case errors.Is(err, errSilent):
		to.leave(err) // before the next scan is given this one's place
	}
	c.window.leave(place, time.Since(setOut), err == nil)
	return err
}

func (c *Client) wholeRequest(scan *api.Scan) request {
	r := request{path: "/v1/scans", form: c.form()}
	if c.config.JSON {
		r.body = scan.AppendJSON(make([]byte, 0, typicalJSONReportBytes*len(scan.Tracks)))
	} else {
		r.body, _ = scan.AppendBinary([]byte{}) // it cannot fail
	}
	if c.config.Compress {
		r.encoding, r.body = "zstd", packer().EncodeAll(r.body, nil)
	}
	return r
}

func (c *Client) rankOf(scan *api.Scan) int64 {
	if len(scan.Calls) > 0 {
		return urgent
	}
	return scan.TimeMs<<turnBits + c.sent.waited(scan).Milliseconds()
}

// readVerdicts fails unless every report has one. In the binary form even an empty body, such as a proxy may give, is an acknowledgement.
func readVerdicts(body io.Reader, form string, scan *api.Scan, ack *api.Acknowledgement) error {
	*ack = api.Acknowledgement{}
	if err := decode(body, form, ack); err != nil {
		return err
	}
	if verdicts := ack.Counts.Total() - ack.Counts.Retry; verdicts < len(scan.Tracks) {
		return fmt.Errorf("the answer has verdicts on %d of %d reports, so it is probably not a node's", verdicts, len(scan.Tracks))
	}
	return nil
}

// tellFailure tells the hooks of a failed attempt. Its refusal is nil if no answer came.
func (c *Client) tellFailure(scan *api.Scan, refusal *StatusError) {
	partial := new(api.Acknowledgement)
	if refusal == nil || decode(bytes.NewReader(refusal.Body), c.form(), partial) != nil || partial.Counts.Retry == 0 {
		if c.config.OnUnanswered != nil {
			c.config.OnUnanswered(scan)
		}
	} else if c.config.OnRetry != nil {
		c.config.OnRetry(scan, partial)
	}
}

// awaitTurn lets one refused scan be sent again at a time. A node must read a scan to refuse it, so if all
// of a backlog came again at once, refusing would take the cores that the logs need to catch up.
func (c *Client) awaitTurn(ctx context.Context) (leave func()) {
	select {
	case c.repeating <- struct{}{}:
		return sync.OnceFunc(func() { <-c.repeating })
	case <-ctx.Done():
		return func() {}
	}
}

const typicalJSONReportBytes = 300

var packer = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil) // only options can be wrong
	return encoder
})

func (c *Client) form() string {
	if c.config.JSON {
		return jsonType
	}
	return binaryType
}

func decode(body io.Reader, form string, into any) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if form == binaryType {
		return into.(encoding.BinaryUnmarshaler).UnmarshalBinary(data)
	}
	if fast, ok := into.(json.Unmarshaler); ok {
		return fast.UnmarshalJSON(data)
	}
	return json.Unmarshal(data, into)
}
