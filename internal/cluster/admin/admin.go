// Package admin is the administrator's side of the HTTP interface: it asks a cluster, and prints the answers.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/pki"
)

const askWithin = 7 * time.Second

// ErrNoAnswer leaves it open whether a request has taken effect.
var ErrNoAnswer = errors.New("no node could answer")

// Client asks whichever of a cluster's nodes answers.
type Client struct {
	urls  []string
	token string
	http  *http.Client
	// whileAnswering, unless it is nil, runs as a node answers. If it returns first, the answer is given up.
	whileAnswering func(ctx context.Context, node string)
}

// NewClient returns a client. caFile may be empty.
func NewClient(urls []string, token, caFile string) (*Client, error) {
	transport := &http.Transport{DialContext: http.DefaultTransport.(*http.Transport).DialContext} // as package client dials
	if caFile != "" {
		var err error
		if transport.TLSClientConfig, err = pki.Trusting(caFile); err != nil {
			return nil, err
		}
	}
	return &Client{urls: urls, token: token, http: &http.Client{Transport: transport, Timeout: askWithin}}, nil
}

// Ask sends question, if it is not nil, as JSON, and reads the answer into reply.
func (c *Client) Ask(ctx context.Context, method, path string, question, reply any) error {
	var body []byte
	if question != nil {
		var err error
		if body, err = json.Marshal(question); err != nil {
			return err
		}
	}
	return c.ask(ctx, method, path, body, func(answer *json.Decoder) error { return answer.Decode(reply) })
}

// Pinned returns a client that asks only the node which last answered. It is for a request that must not be made twice.
func (c *Client) Pinned() *Client {
	pinned := *c
	pinned.urls = []string{c.urls[0]}
	return &pinned
}

func (c *Client) ask(ctx context.Context, method, path string, body []byte, read func(*json.Decoder) error) error {
	var failures []error
	for i, url := range c.urls {
		settled, err := c.askNode(ctx, method, url+path, body, read)
		if settled {
			c.urls[0], c.urls[i] = url, c.urls[0] // the next question need not wait for the silent ones
			return err
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("%w:\n%w", ErrNoAnswer, errors.Join(failures...))
}

// askNode reports whether there is no point in asking another node.
func (c *Client) askNode(ctx context.Context, method, url string, body []byte, read func(*json.Decoder) error) (settled bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return true, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if c.whileAnswering != nil {
		go func() {
			defer cancel()
			c.whileAnswering(ctx, request.URL.Scheme+"://"+request.URL.Host)
		}()
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return true, read(json.NewDecoder(response.Body))
	}
	var problem answer.Problem
	_ = json.NewDecoder(response.Body).Decode(&problem) // the status will do
	return response.StatusCode < http.StatusInternalServerError, fmt.Errorf("%s: %s", url, cmp.Or(problem.Error, response.Status))
}
