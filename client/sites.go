package client

import (
	"context"
	"fmt"
	"net/url"

	"coastpic/api"
)

// SiteRecord says how a site did on each day that has a part of some range.
func (c *Client) SiteRecord(ctx context.Context, site string, fromMs, toMs int64) ([]api.SiteDay, error) {
	path := fmt.Sprintf("/v1/sites/%s/record?from_ms=%d&to_ms=%d", url.PathEscape(site), fromMs, toMs)
	answer, err := exchange[struct{ Days []api.SiteDay }](ctx, c, request{path: path})
	return answer.Days, err
}
