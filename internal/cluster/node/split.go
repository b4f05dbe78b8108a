package node

import (
	"errors"
	"net/http"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
)

func (n *node) split(w http.ResponseWriter, r *http.Request) {
	index, _ := n.layout.Slot(r.PathValue("region")) // atReplica has found it
	n.logger.Info("asked to split a region", "region", coast.RegionID(index), "by", r.RemoteAddr)
	switch child, err := n.replicas.Split(r.Context(), index); {
	case errors.Is(err, replica.ErrCannotSplit):
		answer.Errorf(w, http.StatusConflict, "%v", err)
	case err != nil:
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
	default:
		answer.JSON(w, http.StatusOK, n.region(child))
	}
}

// nameLogs lists the logs that the coast begins with, and those that splits add. Some of the latter
// exist already if this node has seen a split, or its history was restored with one.
func (n *node) nameLogs(c *log.Config) {
	for _, r := range n.layout.Regions {
		c.Regions = append(c.Regions, r.ID)
	}
	c.Regions = append(c.Regions, credential.LogName)
	if splits := replica.ReadSplits(n.config.splitsFile(), n.logger); splits.Coast == n.layout.Splits.Coast {
		c.Created = len(splits.List)
	}
	for slot := len(n.layout.Regions); slot < n.layout.Slots(); slot++ {
		if c.Spares = append(c.Spares, coast.RegionID(slot)); c.FirstSequence[coast.RegionID(slot)] > 0 {
			c.Created = max(c.Created, len(c.Spares))
		}
	}
}
