package node

import (
	"context"
	"encoding/json"

	"coastpic/internal/cluster/logbook"
	"coastpic/internal/sleep"
)

// Two requests may add one site at once, through different nodes and to different sectors, and neither sector's log can
// know of the other. So each first makes a claim in the note of the credentials' log, and the first claim stands.

// siteClaim gives a new site either its home or its first credential.
type siteClaim struct {
	Site       string `json:"site"`
	Sector     string `json:"sector,omitempty"`
	Credential string `json:"credential,omitempty"`
}

// claimsKept is how many of the newest claims stay though their sites have joined. The note is in every beat, so it must be short.
const claimsKept = 8

// claim returns the first claim of its kind on a site, which may be the one given.
// An earlier claim is dropped only once its site has joined a sector, so look for that afterwards.
func (n *node) claim(ctx context.Context, own siteClaim) (siteClaim, error) {
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	for {
		note := n.log.Note(logbook.LogName)
		var claims []siteClaim
		_ = json.Unmarshal(note, &claims) // there is none before the first claim
		var kept []siteClaim
		for i, c := range claims {
			if c.Site == own.Site && (c.Sector == "") == (own.Sector == "") && !n.wasTakenBack(c.Sector) {
				return c, nil
			}
			if _, joined := n.replicas.Home(c.Site); !joined || len(claims)-i < claimsKept {
				kept = append(kept, c)
			}
		}
		next, _ := json.Marshal(append(kept, own)) // it has only strings
		if n.log.ReplaceNote(logbook.LogName, note, next); !sleep.For(ctx, shapeEvery) {
			return own, ctx.Err()
		}
	}
}
