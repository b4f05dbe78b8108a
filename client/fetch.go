package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"coastpic/api"
)

// Stand-ins for a time and for a revision.
const (
	Latest = -1 // the newest second
	Newest = -1 // the newest revision of a second
)

// historyPatience allows for a node that must first read its disk, or compute an old picture again.
const historyPatience = 30 * time.Second

// Box is an area, in degrees. West > East crosses the antimeridian.
type Box struct {
	West  float64 `json:"west"`
	South float64 `json:"south"`
	East  float64 `json:"east"`
	North float64 `json:"north"`
}

// Region is one tile of the coast, and the nodes that hold it.
type Region struct {
	ID       string   `json:"id"`
	Sector   string   `json:"sector"` // whose replicas and leader these are
	Bounds   Box      `json:"bounds"`
	Replicas []string `json:"replicas"`
	Leader   string   `json:"leader"`
}

// Report is a report as its region logged it.
type Report struct {
	api.Report
	Site     string      `json:"site"`
	TimeMs   int64       `json:"time_ms"`
	LoggedMs int64       `json:"logged_ms"`
	Verdict  api.Verdict `json:"verdict"`
}

// Regions lists the regions.
func (c *Client) Regions(ctx context.Context) ([]Region, error) {
	answer, err := c.layout(ctx)
	return answer.Regions, err
}

// SiteState is a site, and whether it is ok, silent, suspect, quarantined or unknown.
type SiteState struct {
	api.Site
	State string `json:"state"`
	// Hung means that its scans come, but bring no news.
	Hung bool `json:"hung"`
}

// Sites lists the sites.
func (c *Client) Sites(ctx context.Context) ([]SiteState, error) {
	var answer struct {
		Sites []SiteState `json:"sites"`
	}
	err := c.persist(ctx, func(node *node) error {
		return c.send(ctx, request{node: node, path: "/v1/sites"}, func(body io.Reader) error { return decode(body, jsonType, &answer) })
	})
	return answer.Sites, err
}

// Division is the parting of a sector in two, of which the second is new.
type Division struct {
	From string `json:"from"`
	To   string `json:"to"`
	AtMs int64  `json:"at_ms"`
}

// Divisions lists those that the coast has been through.
func (c *Client) Divisions(ctx context.Context) ([]Division, error) {
	answer, err := c.layout(ctx)
	return answer.Divisions, err
}

type layout struct {
	Regions   []Region   `json:"regions"`
	Divisions []Division `json:"divisions"`
}

func (c *Client) layout(ctx context.Context) (answer layout, err error) {
	err = c.persist(ctx, func(node *node) error {
		return c.send(ctx, request{node: node, path: "/v1/regions"}, func(body io.Reader) error { return decode(body, jsonType, &answer) })
	})
	return answer, err
}

// Changes lists what administrators have done to a region's sector.
func (c *Client) Changes(ctx context.Context, region string) (changes api.Changes, err error) {
	err = c.persist(ctx, func(node *node) error {
		r := request{node: node, path: "/v1/regions/" + url.PathEscape(region) + "/changes"}
		return c.send(ctx, r, func(body io.Reader) error { return decode(body, jsonType, &changes) })
	})
	return changes, err
}

// Picture fetches one picture. One that is not yet cut, or no longer kept, is a [StatusError] of 404.
func (c *Client) Picture(ctx context.Context, region string, timeMs int64, revision int) (*api.Picture, error) {
	r, path := request{form: c.form()}, "/v1/regions/"+url.PathEscape(region)+"/pictures/"
	if timeMs == Latest {
		path += "latest"
	} else if path += strconv.FormatInt(timeMs, 10); time.Since(time.UnixMilli(timeMs)) > 15*time.Second {
		r.patience = historyPatience
	}
	if revision != Newest {
		path += "?revision=" + strconv.Itoa(revision)
	}
	picture := new(api.Picture)
	err := c.persist(ctx, func(node *node) error {
		r.node, r.path = node, path
		return c.send(ctx, r, func(body io.Reader) error { return decode(body, r.form, picture) })
	})
	if err != nil {
		return nil, err
	}
	return picture, nil
}

// Reports fetches the reports that a region logged with times in a range. If a node fails part of
// the way through, it starts again on another, so it holds them all in memory: ask for seconds, not hours.
func (c *Client) Reports(ctx context.Context, region string, fromMs, toMs int64) (reports []Report, err error) {
	err = c.Export(ctx, region, fromMs, toMs, func(body io.Reader) error {
		reports = nil
		for lines := json.NewDecoder(body); ; {
			var report Report
			if err := lines.Decode(&report); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			reports = append(reports, report)
		}
	})
	if err != nil {
		return nil, err
	}
	return reports, nil
}

// Export is [Client.Reports] for a caller that reads the JSON Lines itself, from the start on each call
// of read.
func (c *Client) Export(ctx context.Context, region string, fromMs, toMs int64, read func(io.Reader) error) error {
	return c.export(ctx, fmt.Sprintf("/v1/regions/%s/reports?from_ms=%d&to_ms=%d", url.PathEscape(region), fromMs, toMs), read)
}

// Mail is [Client.Export] for the mail and the acts that a region's sector logged between two times.
func (c *Client) Mail(ctx context.Context, region string, fromMs, toMs int64, read func(io.Reader) error) error {
	return c.export(ctx, fmt.Sprintf("/v1/regions/%s/mail?from_ms=%d&to_ms=%d", url.PathEscape(region), fromMs, toMs), read)
}

func (c *Client) export(ctx context.Context, path string, read func(io.Reader) error) error {
	return c.persist(ctx, func(node *node) error {
		return c.send(ctx, request{node: node, path: path, patience: historyPatience}, read)
	})
}
