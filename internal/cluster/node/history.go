package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/watch"
	"coastpic/internal/sector"
)

func (n *node) historyConfig() archive.Config {
	return archive.Config{
		Dir: n.config.HistoryDir(), Layout: n.layout, Retention: time.Duration(n.config.RetentionDays * float64(24*time.Hour)),
		Log: n.log, Logger: n.logger, Node: n.config.Name, Bus: n.log.Conn(), Peers: n.logPeers, Replicas: n.replicasOf,
		Standby: func(index int) bool { return !n.replicas.Leads(index) },
	}
}

// Kept is the answer to GET /v1/history: the seconds whose pictures can be fetched.
type Kept struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

func (n *node) kept(w http.ResponseWriter, r *http.Request) {
	nowMs := n.log.NowMs() / 1000 * 1000
	kept := Kept{nowMs, nowMs}
	for _, other := range n.census.take(r.Context()) {
		for _, s := range other.History.Sectors {
			kept.FromMs = min(kept.FromMs, s.FromMs)
		}
	}
	answer.JSON(w, http.StatusOK, kept)
}

// pastCut gives the hub a picture that has left its window.
func (n *node) pastCut(ctx context.Context, region int, timeMs int64, revision int) (watch.Cut, error) {
	cut, err := n.history.Sector(n.layout.Regions[region].Sector).Cut(ctx, timeMs, revision)
	if errors.Is(err, archive.ErrNotKept) {
		return watch.Cut{}, watch.ErrNotKept
	} else if errors.Is(err, archive.ErrBusy) {
		return watch.Cut{}, watch.ErrBusy
	} else if err != nil {
		return watch.Cut{}, err
	}
	tile := slices.IndexFunc(cut.Tiles, func(t *sector.Tile) bool { return t.Region == region })
	return watchable(cut, cut.Tiles[tile]), nil
}
