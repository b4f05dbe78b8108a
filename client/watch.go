package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/api/compact"
)

const maxEventBytes = 256 << 20

// Selection narrows a stream. Its zero value is the whole coast.
type Selection struct {
	Regions []string
	Box     *Box
}

func (s Selection) query() url.Values {
	query := url.Values{}
	if len(s.Regions) > 0 {
		query.Set("regions", strings.Join(s.Regions, ","))
	}
	if b := s.Box; b != nil {
		query.Set("bbox", fmt.Sprintf("%v,%v,%v,%v", b.West, b.South, b.East, b.North))
	}
	return query
}

// Event is one whole picture, with only its header decoded. It is good until its callback returns.
type Event struct {
	compact.Header
	JSON []byte
}

// Picture decodes the whole picture, which is the caller's to keep.
func (e Event) Picture() (*api.Picture, error) {
	picture := new(api.Picture)
	return picture, picture.UnmarshalJSON(e.JSON)
}

// Watch hands over each new second's whole pictures, and with allRevisions the revisions of earlier
// seconds too. If its node fails it resumes on another, and no region's version goes back. It
// returns when its context ends or the request is refused.
//
// A callback that falls 3 s behind skips seconds. With allRevisions only the node skips, once some megabytes are unread.
func (c *Client) Watch(ctx context.Context, selection Selection, allRevisions bool, receive func(Event)) error {
	query, lastID, due := selection.query(), "", c.newOverdue()
	if allRevisions {
		query.Set("revisions", "all")
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go due.takeWhileSilent(watching, c.config.Patience/12)
	}
	read := func(ctx context.Context, receive receiver) error {
		return c.persist(ctx, func(node *node) error {
			r := request{node: node, path: "/v1/watch?" + query.Encode(), form: "text/event-stream", lastID: lastID, overdue: due}
			return c.stream(ctx, r, func(body io.Reader) error {
				return readEvents(body, func(id string, data []byte) error {
					header, err := readHeader(data)
					if err == nil {
						lastID = id
						due.hear(header)
						receive(header, data)
					}
					return err
				})
			})
		})
	}
	asEvent := func(header compact.Header, data []byte) { receive(Event{header, data}) }
	if allRevisions {
		return read(ctx, asEvent)
	}
	return skipping(ctx, read, asEvent)
}

// readEvents hands over an event only once its blank line has come, so never one that was cut short.
func readEvents(body io.Reader, receive func(id string, data []byte) error) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), maxEventBytes)
	lines.Split(wholeLines())
	var id string
	var data []byte
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case string(field) == "id":
			id = string(value)
		case string(field) == "data":
			data = append(data, value...)
		case len(bytes.TrimSpace(lines.Bytes())) == 0 && len(data) > 0:
			if err := receive(id, data); err != nil {
				return err
			}
			data = data[:0]
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// wholeLines splits at newlines without searching a long line again after each read, as bufio.ScanLines does.
func wholeLines() bufio.SplitFunc {
	searched := 0
	return func(data []byte, _ bool) (int, []byte, error) {
		i := bytes.IndexByte(data[searched:], '\n')
		if i < 0 {
			searched = len(data)
			return 0, nil, nil
		}
		end := searched + i
		searched = 0
		return end + 1, data[:end], nil
	}
}

// readHeader decodes what comes before the tracks, which is where nodes write all but the bearings.
func readHeader(data []byte) (compact.Header, error) {
	var p api.Picture
	front, _, _ := bytes.Cut(data, []byte(`"tracks":`))
	err := p.UnmarshalJSON(slices.Concat(front, []byte(`"tracks":[]}`)))
	return compact.Header{Region: p.Region, TimeMs: p.TimeMs, Version: p.Version, Revision: p.Revision, Final: p.Final}, err
}

// View is [Client.Watch] for a console that only draws: it hands over each new second's tracks in
// and near the selection, in the compact form, which [compact.Tracks] decodes.
// Their bytes are good until the callback returns.
func (c *Client) View(ctx context.Context, selection Selection, receive func(header compact.Header, tracks []byte)) error {
	return skipping(ctx, func(ctx context.Context, receive receiver) error { return c.view(ctx, selection, receive) }, receive)
}

func (c *Client) view(ctx context.Context, selection Selection, receive receiver) error {
	query, held, due := selection.query(), map[string]int64{}, c.newOverdue()
	return c.persist(ctx, func(node *node) error {
		var after []string
		for region, version := range held {
			after = append(after, fmt.Sprintf("%s:%d", region, version))
		}
		query.Set("after", strings.Join(after, ","))
		return c.stream(ctx, request{node: node, path: "/v1/view?" + query.Encode(), overdue: due}, func(body io.Reader) error {
			for frames := compact.NewReader(body); ; {
				header, tracks, err := frames.NextUndecoded()
				if err != nil {
					return err
				}
				held[header.Region] = header.Version
				due.hear(header)
				receive(header, tracks)
			}
		})
	})
}
