package node

import (
	"net/http"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
)

func (n *node) skip(w http.ResponseWriter, r *http.Request) {
	index, known := n.layout().SectorIndex(r.PathValue("sector"))
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no sector %.80q: GET /v1/status lists them", r.PathValue("sector"))
		return
	}
	if act, done := n.act(w, r, index, api.Act{Kind: api.Skip}); done {
		answer.JSON(w, http.StatusOK, act)
	}
}
