package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
	"coastpic/internal/evidence"
)

const (
	// evidenceSettlesMs ago, every replica that may answer has all that was logged.
	evidenceSettlesMs = 3000
	evidenceAtOnce    = 2 * exportsPerHolder
)

func (n *node) exportEvidence() http.HandlerFunc {
	turns := make(chan struct{}, evidenceAtOnce)
	return func(w http.ResponseWriter, r *http.Request) {
		request, err := n.evidenceRequest(r)
		if err != nil {
			answer.Errorf(w, http.StatusBadRequest, "%v", err)
			return
		}
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		default:
			answer.Errorf(w, http.StatusServiceUnavailable, "this node is making %d exports already: try again, or another node", evidenceAtOnce)
			return
		}
		w.Header().Set("Content-Type", "application/zip")
		w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="evidence-%s.zip"`, time.UnixMilli(request.FromMs).UTC().Format("20060102T150405Z")))
		own := func(ctx context.Context, path string) (*http.Response, error) {
			return n.getAs(ctx, r, n.config.url().String()+path)
		}
		if err := evidence.Write(r.Context(), w, own, request); err != nil {
			n.logger.Warn("an export of evidence failed", "error", err)
			panic(http.ErrAbortHandler) // so that half a file is not taken for a whole one
		}
	}
}

func (n *node) evidenceRequest(r *http.Request) (request evidence.Request, err error) {
	request.By, request.AsOfMs = credential.Caller(r.Context()).Who(), (n.log.NowMs()-evidenceSettlesMs)/1000*1000
	request.Signer = n.identity
	if request.Box, err = coast.ParseBox(r.FormValue("bbox")); err != nil {
		return request, err
	}
	// What is not a number becomes 0, which Check refuses.
	request.FromMs, _ = strconv.ParseInt(r.FormValue("from_ms"), 10, 64)
	request.ToMs, _ = strconv.ParseInt(r.FormValue("to_ms"), 10, 64)
	request.ToMs = min(request.ToMs, request.AsOfMs)
	return request, request.Check()
}

// keys lists every key that a node has had, under any authority, since evidence outlasts a restore.
func (n *node) keys() (keys []evidence.Key) {
	for _, c := range n.ledger.List() {
		if c.Role == credential.Node && c.IssuedMs != 0 {
			keys = append(keys, evidence.Key{Node: c.Name, SHA256: c.SHA256, Revoked: c.Revoked})
		}
	}
	return keys
}
