package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/limits"
	"coastpic/internal/coast"
	"coastpic/internal/evidence"
	"coastpic/internal/sleep"
)

const (
	// evidenceSettlesMs ago, every replica that may answer has all that was logged.
	evidenceSettlesMs = 3000
	// An end so near is the present by the caller's clock, and is waited for.
	evidenceAheadMs = 3000
	evidenceAtOnce  = 2 * limits.ExportsPerHolder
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
			return n.getAs(ctx, r, n.config.URL().String()+path)
		}
		if err := evidence.Write(r.Context(), w, own, request); err != nil {
			n.logger.Warn("an export of evidence failed", "error", err)
			panic(http.ErrAbortHandler) // so that half a file is not taken for a whole one
		}
	}
}

func (n *node) evidenceRequest(r *http.Request) (request evidence.Request, err error) {
	request.By, request.Signer = credential.Caller(r.Context()).Who(), n.identity
	if request.Box, err = coast.ParseBox(r.FormValue("bbox")); err != nil {
		return request, err
	}
	// What is not a number becomes 0, which Check refuses.
	request.FromMs, _ = strconv.ParseInt(r.FormValue("from_ms"), 10, 64)
	request.ToMs, _ = strconv.ParseInt(r.FormValue("to_ms"), 10, 64)
	request.AsOfMs = request.ToMs
	withSources, err := strconv.ParseBool(cmp.Or(r.FormValue("sources"), "false"))
	if err != nil {
		return request, errors.New("give sources=true, or leave it out")
	}
	kept := n.keptSeconds(r.Context())
	if err := cmp.Or(request.Check(), checkCovered(request, n.layout().Coast.Bounds, kept)); err != nil {
		return request, err
	}
	request.Stored = !withSources
	for _, s := range kept.Sectors {
		request.Stored = request.Stored && s.TracksFromMs <= request.FromMs
		if s.ReportsFromMs > request.FromMs {
			request.ReportsFromMs = max(request.ReportsFromMs, s.ReportsFromMs)
		}
	}
	settledMs := func() int64 { return (n.log.NowMs() - evidenceSettlesMs) / 1000 * 1000 }
	ctx, cancel := context.WithTimeout(r.Context(), 2*(evidenceSettlesMs+evidenceAheadMs)*time.Millisecond)
	defer cancel()
	for request.AsOfMs = settledMs(); request.AsOfMs < request.ToMs && sleep.For(ctx, 100*time.Millisecond); {
		request.AsOfMs = settledMs()
	}
	return request, request.Check()
}

// checkCovered refuses an export that would be empty, or short, only because the cluster did not watch there or then.
func checkCovered(request evidence.Request, bounds coast.Bounds, kept Kept) error {
	when := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.DateTime) }
	switch {
	case !request.Box.Overlaps(bounds):
		return errors.New("that area lies outside the coast, so nothing was watched there")
	case request.ToMs > kept.ToMs+evidenceAheadMs:
		return fmt.Errorf("its end, %s, has not come yet: it is now %s UTC", when(request.ToMs), when(kept.ToMs))
	case request.ToMs < kept.FromMs:
		return fmt.Errorf("nothing is kept of that time: history begins at %s UTC", when(kept.FromMs))
	case request.FromMs < kept.ExpiredMs:
		return fmt.Errorf("its start has expired: begin at %s UTC or later", when(kept.ExpiredMs))
	}
	return nil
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
