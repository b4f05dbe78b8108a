package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"coastpic/api"
)

var errLacksRegion = errors.New("another node has a region that this one cannot reach")

// stream is send for a stream of pictures. It leaves a node that lacks some region, once another has that.
func (c *Client) stream(ctx context.Context, r request, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.begun = func(header http.Header, _ *line) {
		listed := strings.Join(header.Values(api.MissingRegionsHeader), ",")
		missing := strings.FieldsFunc(listed, func(r rune) bool { return r == ',' || r == ' ' })
		for _, region := range missing {
			r.overdue.missing.Store(region, nil)
		}
		go func() {
			if other := c.seek(ctx, r, missing); other != nil {
				c.turn(r.node, other)
				cancel(errLacksRegion)
			}
		}()
	}
	err := c.send(ctx, r, read)
	if errors.Is(context.Cause(ctx), errLacksRegion) {
		return errLacksRegion
	}
	return err
}

// seek asks the other nodes in turn for the missing regions, until one has any or the stream has brought them all.
func (c *Client) seek(ctx context.Context, r request, missing []string) *node {
	const askEvery = 3 * time.Second
	came := func(region string) bool { _, still := r.overdue.missing.Load(region); return !still }
	for index := r.node.number + c.step; len(missing) > 0; index += c.step {
		select {
		case <-time.After(askEvery):
		case <-ctx.Done():
			return nil
		}
		if missing = slices.DeleteFunc(missing, came); len(missing) == 0 || c.node(index) == r.node {
			continue
		}
		question := request{node: c.node(index), path: "/v1/view?" + Selection{Regions: missing}.query().Encode(), patience: askEvery + 3*c.link.roundTrip()}
		if c.send(ctx, question, func(io.Reader) error { return nil }) == nil && !slices.ContainsFunc(missing, came) {
			return question.node
		}
	}
	return nil
}
