package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"coastpic/internal/cluster/node"
)

// splitWithin is longer than a node takes to give up.
const splitWithin = 30 * time.Second

// Split has a region split, and returns the new one.
func (c *Client) Split(ctx context.Context, region string) (made node.Region, err error) {
	patient := Client{urls: c.urls, token: c.token, http: &http.Client{Transport: c.http.Transport, Timeout: splitWithin}}
	err = patient.Ask(ctx, http.MethodPost, "/v1/regions/"+url.PathEscape(region)+"/split", nil, &made)
	return made, err
}
