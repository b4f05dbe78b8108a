package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

// catchUpWithin is how long a division waits for a sector that is behind, as it is just after a restart.
const catchUpWithin = 20 * time.Second

// Divide has a sector agree to divide.
func (c *Client) Divide(ctx context.Context, id string) (d coast.Division, err error) {
	for began := time.Now(); ; {
		err = c.Ask(ctx, http.MethodPost, "/v1/sectors/"+url.PathEscape(id)+"/divide", nil, &d)
		if err == nil || !strings.Contains(err.Error(), node.WouldStall) || time.Since(began) > catchUpWithin || !sleep.For(ctx, 2*time.Second) {
			return d, err
		}
	}
}

// AwaitSector returns once a sector has a current replica.
func (c *Client) AwaitSector(ctx context.Context, id string) error {
	for sleep.For(ctx, 250*time.Millisecond) {
		var status node.Status
		_ = c.Ask(ctx, http.MethodGet, "/v1/status", nil, &status) // it is asked again
		for _, s := range status.Sectors {
			if s.ID == id && slices.ContainsFunc(s.Heard, func(r replica.Status) bool { return r.Phase == replica.Current }) {
				return nil
			}
		}
	}
	return ctx.Err()
}
