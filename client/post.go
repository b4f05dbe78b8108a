package client

import (
	"bytes"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"coastpic/api"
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
	r := request{path: "/v1/scans", form: c.form(), urgent: len(scan.Calls) > 0}
	whole := sync.OnceValue(func() []byte { return c.wholeBody(scan) })
	releaseWay := func() {}
	if len(scan.Tracks)+len(scan.Bearings) == 0 && c.callers.hasNews(scan.Calls) { // a copy would turn the verdicts of reports into duplicates
		r.body, r.encoding = whole(), c.encoding()
		r.reserved, releaseWay = c.keepWayClear(ctx, r)
		defer releaseWay()
	}
	ack := new(api.Acknowledgement)
	leaveTurn, refusals := func() {}, 0
	defer func() { leaveTurn() }()
	err := c.persistUntil(ctx, until, func(node *node) error {
		r.node = node
		err := c.attempt(ctx, r, scan, whole, until, func(body io.Reader) error { return readVerdicts(body, r.form, scan, ack) })
		if leaveTurn(); errors.Is(err, errNoRoom) {
			select {
			case <-time.After(time.Until(until)): // as if it had waited for room
			case <-ctx.Done():
			}
			return err
		}
		refusal, refused := errors.AsType[*StatusError](err)
		if r.reserved = false; refused { // so the link is not what holds it up
			releaseWay()
		}
		if lacksRoute(err) {
			err = fmt.Errorf("%w: %w", errNoNode, err)
		}
		if err != nil {
			c.tellFailure(scan, refusal)
		}
		if refused && !lasting(err) && !refuses(err) && !r.urgent {
			if refusals++; refusals > freeRepeats || c.link.roundTrip() < farFrom {
				leaveTurn = c.awaitTurn(ctx)
			}
		}
		if err != nil && !lasting(err) && !r.urgent && c.servesOthers(node, refused) {
			err = fmt.Errorf("%w: %w", errOneLine, err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if r.urgent {
		c.callers.note(scan.Calls)
	}
	return ack, nil
}

func (c *Client) wholeBody(scan *api.Scan) (body []byte) {
	if c.config.JSON {
		body = scan.AppendJSON(make([]byte, 0, typicalJSONReportBytes*len(scan.Tracks)))
	} else {
		body, _ = scan.AppendBinary([]byte{}) // it cannot fail
	}
	if c.config.Compress {
		return packer().EncodeAll(body, nil)
	}
	return body
}

// encoding is that of a whole body.
func (c *Client) encoding() string {
	if c.config.Compress {
		return "zstd"
	}
	return ""
}

// readVerdicts fails unless every report has one, in an answer that is a node's own.
func readVerdicts(body io.Reader, form string, scan *api.Scan, ack *api.Acknowledgement) error {
	*ack = api.Acknowledgement{}
	var answer bytes.Buffer
	if err := decode(io.TeeReader(body, &answer), form, ack); err != nil {
		return err
	}
	if !statesCounts(answer.Bytes(), form) {
		return errors.New("the answer has no counts of verdicts, so it is not a node's")
	}
	if verdicts := ack.Counts.Total() - ack.Counts.Retry; verdicts < len(scan.Tracks)+len(scan.Bearings) {
		return fmt.Errorf("the answer has verdicts on %d of %d reports, so it is probably not a node's", verdicts, len(scan.Tracks)+len(scan.Bearings))
	}
	return nil
}

// statesCounts tells a node's answer from a proxy's empty one, which also decodes. A node states its counts
// even if all are zero, as they are for a scan that has only calls for help.
func statesCounts(answer []byte, form string) bool {
	if form == binaryType {
		field, kind, _ := protowire.ConsumeTag(answer)
		return field == 1 && kind == protowire.BytesType
	}
	var stated struct{ Counts *api.Counts }
	return json.Unmarshal(answer, &stated) == nil && stated.Counts != nil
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

// freeRepeats is how often a far site's scan goes again without a turn, each of which would last a round trip. It covers an election.
const freeRepeats = 2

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

const typicalJSONReportBytes, typicalPackedReportBytes = 300, 47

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
