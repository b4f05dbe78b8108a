package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

// Divide has a sector agree to divide.
func (c *Client) Divide(ctx context.Context, id string) (d coast.Division, err error) {
	err = c.Ask(ctx, http.MethodPost, "/v1/sectors/"+url.PathEscape(id)+"/divide", nil, &d)
	return d, err
}

// AwaitSector returns once a new sector has a current replica, and has moved to any nodes of its own.
func (c *Client) AwaitSector(ctx context.Context, id string) error {
	for sleep.For(ctx, 250*time.Millisecond) {
		var status node.Status
		_ = c.Ask(ctx, http.MethodGet, "/v1/status", nil, &status) // it is asked again
		for _, s := range status.Sectors {
			if s.ID == id && !s.Parting && slices.ContainsFunc(s.Heard, func(r replica.Status) bool { return r.Phase == replica.Current }) {
				return nil
			}
		}
	}
	return ctx.Err()
}
