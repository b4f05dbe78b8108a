package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/sleep"
)

// Direct has a node move regions, and prints its progress for as long as that takes.
func (c *Client) Direct(ctx context.Context, path string, out io.Writer) error {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.TLSHandshakeTimeout, transport.ResponseHeaderTimeout = askWithin, askWithin
	patient := Client{urls: c.urls, token: c.token, http: &http.Client{Transport: transport}, whileAnswering: c.awaitSilence}
	return patient.ask(ctx, http.MethodPost, path, nil, func(lines *json.Decoder) error {
		for {
			var progress node.Progress
			switch err := lines.Decode(&progress); {
			case err != nil:
				return fmt.Errorf("the node stopped answering (%w): nothing is lost, so run the command again", err)
			case progress.Error != "":
				return errors.New(progress.Error)
			case progress.Done:
				return nil
			}
			fmt.Fprintln(out, progress.Message)
		}
	})
}

// awaitSilence returns once a node fails to answer at all. A move may rightly say nothing for long, so its own answer cannot show that.
func (c *Client) awaitSilence(ctx context.Context, node string) {
	for sleep.For(ctx, time.Second) {
		_, err := c.askNode(ctx, http.MethodGet, node+"/healthz", nil, func(*json.Decoder) error { return nil })
		if _, unanswered := errors.AsType[*url.Error](err); unanswered {
			return
		}
	}
}
