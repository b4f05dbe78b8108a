package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"coastpic/internal/sleep"
)

// Found has empty nodes found a cluster, and returns once every node is a part of one. It waits for them to start, and
// prints what it waits for. Nodes that already belong to a cluster are left as they are.
func (c *Client) Found(ctx context.Context, out io.Writer) error {
	for said := ""; ; {
		waitingFor, err := c.permitFounding(ctx)
		if err != nil || waitingFor == nil {
			return err
		}
		if waitingFor.Error() != said {
			said = waitingFor.Error()
			fmt.Fprintln(out, "Waiting:", said)
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			return errors.Join(waitingFor, ctx.Err())
		}
	}
}

func (c *Client) permitFounding(ctx context.Context) (waitingFor, refusal error) {
	for _, url := range c.urls {
		var reply struct{ Founded bool }
		settled, err := c.askNode(ctx, http.MethodPost, url+"/v1/found", nil, func(answer *json.Decoder) error { return answer.Decode(&reply) })
		switch {
		case err != nil && settled:
			return nil, err
		case err != nil:
			waitingFor = err
		case !reply.Founded && waitingFor == nil:
			waitingFor = fmt.Errorf("the nodes have yet to agree; %s/readyz says why", url)
		}
	}
	return waitingFor, nil
}
