package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"coastpic/api"
)

// SetClass gives a vessel an identity, or with an empty one takes that away. Like every act, it needs an operator's token.
func (c *Client) SetClass(ctx context.Context, track string, class api.Class) (api.Classing, error) {
	return act[api.Classing](ctx, c, http.MethodPut, "/v1/tracks/"+url.PathEscape(track)+"/class", map[string]api.Class{"identity": class})
}

// PutList writes a list, or replaces the one with its id.
func (c *Client) PutList(ctx context.Context, list api.List) (api.List, error) {
	list.MMSI = append([]uint32{}, list.MMSI...)
	return act[api.List](ctx, c, http.MethodPut, "/v1/lists/"+url.PathEscape(list.ID), list)
}

// RemoveList removes a list.
func (c *Client) RemoveList(ctx context.Context, id string) (api.Act, error) {
	return act[api.Act](ctx, c, http.MethodDelete, "/v1/lists/"+url.PathEscape(id), nil)
}

// Lists returns every list, in order of id.
func (c *Client) Lists(ctx context.Context) ([]api.List, error) {
	answer, err := exchange[struct{ Lists []api.List }](ctx, c, request{path: "/v1/lists", patience: historyPatience})
	return answer.Lists, err
}

// EnterTrack enters a manual track, and returns it with its id.
func (c *Client) EnterTrack(ctx context.Context, track api.ManualTrack) (api.ManualTrack, error) {
	return act[api.ManualTrack](ctx, c, http.MethodPost, "/v1/tracks", track)
}

// RemoveTrack removes a manual track.
func (c *Client) RemoveTrack(ctx context.Context, id string) (api.Act, error) {
	return act[api.Act](ctx, c, http.MethodDelete, "/v1/tracks/"+url.PathEscape(id), nil)
}

// Merge rules that two tracks are one vessel. One of them may be manual.
func (c *Client) Merge(ctx context.Context, a, b string) (api.Act, error) {
	return act[api.Act](ctx, c, http.MethodPost, "/v1/tracks/merge", api.Operation{Tracks: []api.Sighting{{ID: a}, {ID: b}}})
}

// Undo strikes out an operator's act.
func (c *Client) Undo(ctx context.Context, id string) (api.Act, error) {
	return act[api.Act](ctx, c, http.MethodPost, "/v1/acts/"+url.PathEscape(id)+"/undo", nil)
}

// act sends every try with one key, so that it counts once.
func act[T any](ctx context.Context, c *Client, method, path string, content any) (answer T, err error) {
	r := request{method: method, path: path, form: jsonType, key: rand.Text(), patience: historyPatience}
	if content != nil {
		if r.body, err = json.Marshal(content); err != nil {
			return answer, err
		}
	}
	return exchange[T](ctx, c, r)
}

// exchange makes a request, and reads its JSON.
func exchange[T any](ctx context.Context, c *Client, r request) (answer T, err error) {
	err = c.persist(ctx, func(node *node) error {
		r.node, answer = node, *new(T)
		return c.send(ctx, r, func(body io.Reader) error { return decode(body, jsonType, &answer) })
	})
	return answer, err
}

// Scope returns that of the client's token, or nil if it sees everything.
func (c *Client) Scope(ctx context.Context) (*api.Scope, error) {
	me, err := exchange[struct{ Scope *api.Scope }](ctx, c, request{path: "/v1/me"})
	return me.Scope, err
}
