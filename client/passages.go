package client

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"coastpic/api"
)

// Area is where passages are looked for. [InBox], [InZone] and [Near] make one.
type Area struct{ query string }

// InBox is the area of a box.
func InBox(b Box) Area {
	return Area{fmt.Sprintf("bbox=%.7f,%.7f,%.7f,%.7f", b.West, b.South, b.East, b.North)}
}

// InZone is that of a zone, as it is drawn now.
func InZone(id string) Area { return Area{"zone=" + url.QueryEscape(id)} }

// Near is the water about a ship, wherever that was.
func Near(mmsi uint32, withinM float64) Area {
	return Area{fmt.Sprintf("near=%d&within_m=%f", mmsi, withinM)}
}

// Passages lists who was in an area between two times. Look at Complete before relying on who was not.
func (c *Client) Passages(ctx context.Context, area Area, fromMs, toMs int64) (api.Passages, error) {
	return exchange[api.Passages](ctx, c, request{patience: 3 * time.Minute, path: fmt.Sprintf("/v1/passages?from_ms=%d&to_ms=%d&%s", fromMs, toMs, area.query)})
}
