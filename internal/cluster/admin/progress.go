package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"coastpic/internal/cluster/node"
)

// Direct has a node move regions, and prints its progress for as long as that takes.
func (c *Client) Direct(ctx context.Context, path string, out io.Writer) error {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout = askWithin
	patient := Client{urls: c.urls, token: c.token, http: &http.Client{Transport: transport}}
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
