package watch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

// Replicas cut a version within milliseconds of each other. One that takes longer is behind.
const catchUpWait = 40 * time.Millisecond

// answer answers a question from this node's own replica.
func (h *Hub) answer(ctx context.Context, q question) ([]byte, error) {
	c, err := h.resolve(ctx, q)
	if err != nil {
		return nil, err
	}
	if h.turns.declines(c, q.MayDecline) {
		return nil, ErrBusy
	}
	switch q.Kind {
	case wholePicture:
		_, binary, err := h.compute(ctx, c)
		return binary, err
	case compactPicture:
		return h.frame(ctx, q.Region, c)
	}
	picture, err := h.picture(ctx, c)
	if err != nil {
		return nil, err
	}
	switch q.Kind {
	case explanation:
		return h.explain(ctx, q, c, picture)
	case matchingTracks:
		return q.Search.in(picture)
	default:
		return nil, fmt.Errorf("node %s knows no question %q: run one release on all nodes", h.config.Node, q.Kind)
	}
}

// resolve finds the cut that a question is about, in the window or else in the history.
func (h *Hub) resolve(ctx context.Context, q question) (*held, error) {
	window := h.windows[q.Region]
	briefly, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	newest := window.reach(briefly, q.Version)
	behind := newest.version < q.Version
	if behind && q.TimeMs+int64(max(0, q.Revision))*1000 > newest.dueMs() {
		return nil, errOutOfReach
	}
	c, err := h.lookUp(ctx, q)
	if behind && (errors.Is(err, ErrNotKept) || err == nil && q.Revision == Newest && !c.final) {
		return nil, errOutOfReach
	}
	return c, err
}

func (h *Hub) lookUp(ctx context.Context, q question) (*held, error) {
	c, absent := h.windows[q.Region].find(q.TimeMs, q.Revision)
	if absent {
		return nil, ErrNotKept
	}
	if c != nil {
		if cut, binary := c.parts(); cut != nil || binary != nil {
			return c, nil
		}
	}
	if q.RecentOnly {
		return nil, ErrNotKept
	}
	if q.Kind == compactPicture { // it has no sources, and is rounded more coarsely than history's tracks
		if c, err := recallFrom(ctx, h.config.Stored, q.Region, q.TimeMs, q.Revision); !errors.Is(err, ErrNotKept) {
			return c, err
		}
	}
	return h.recall(ctx, q.Region, q.TimeMs, q.Revision)
}

func (h *Hub) recall(ctx context.Context, region int, timeMs int64, revision int) (*held, error) {
	return recallFrom(ctx, h.config.History, region, timeMs, revision)
}

func recallFrom(ctx context.Context, past History, region int, timeMs int64, revision int) (*held, error) {
	if past == nil {
		return nil, ErrNotKept
	}
	cut, err := past(ctx, region, timeMs, revision)
	if errors.Is(err, ErrNotKept) {
		return nil, ErrNotKept
	} else if err != nil {
		return nil, err
	}
	c := hold(cut)
	c.recalled = true
	return c, nil
}

// frame returns a cut's compact form, which is made once for all the nodes.
func (h *Hub) frame(ctx context.Context, region int, c *held) ([]byte, error) {
	c.tiling.Lock()
	defer c.tiling.Unlock()
	if c.frame == nil {
		tracks, err := h.tracks(ctx, c)
		if err != nil {
			return nil, err
		}
		c.frame = encodeTiles(compact.Header{
			Region: h.config.Layout.Regions[region].ID, TimeMs: c.timeMs, Version: c.version, Revision: c.revision, Final: c.final,
		}, tracks)
	}
	return c.frame, nil
}

// tracks hurries only revision 0. Any other cut is let go once it has its binary form, so it is given one.
func (h *Hub) tracks(ctx context.Context, c *held) ([]api.Track, error) {
	if cut, _ := c.parts(); cut != nil && cut.Revision == 0 {
		done, err := h.awaitTurn(ctx, c)
		if err != nil {
			return nil, err
		}
		defer done()
		return cut.Tracks(), cut.failure()
	}
	picture, err := h.picture(ctx, c)
	if err != nil {
		return nil, err
	}
	return picture.Tracks, nil
}

// compute is held.compute, once it is the cut's turn.
func (h *Hub) compute(ctx context.Context, c *held) (*api.Picture, []byte, error) {
	done, err := h.awaitTurn(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	defer done()
	picture, binary := c.compute()
	if cut, _ := c.parts(); binary == nil && cut != nil {
		return nil, nil, cut.failure()
	} else if binary == nil {
		return nil, nil, errors.New("the revision left the recent window while it waited: ask again")
	}
	return picture, binary, nil
}

func (c *Cut) failure() error {
	if c.Err == nil {
		return nil
	}
	return c.Err()
}

func (h *Hub) picture(ctx context.Context, c *held) (*api.Picture, error) {
	picture, binary, err := h.compute(ctx, c)
	if err != nil || picture != nil {
		return picture, err
	}
	picture = new(api.Picture)
	return picture, picture.UnmarshalBinary(binary)
}
