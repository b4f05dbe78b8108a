package node

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
)

// PutSite is the answer to PUT /v1/sites/{id}.
type PutSite struct {
	api.Site
	Sector   string `json:"sector"`
	EffectMs int64  `json:"effect_ms"`
	Token    string `json:"token,omitempty"` // given once, to a site that has never had one
}

func (n *node) putSite(w http.ResponseWriter, r *http.Request) {
	site := api.Site{ID: r.PathValue("id"), Lat: math.NaN(), Lon: math.NaN()} // so that a place which is left out is refused
	if err := decodeBody(w, r, actBytes, &site); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "the body is not a site as in the coast file: %v", err)
		return
	}
	if site.ID != r.PathValue("id") {
		answer.Errorf(w, http.StatusBadRequest, "the body is of site %.80q, and the path names %.80q", site.ID, r.PathValue("id"))
		return
	}
	if err := cmp.Or(coast.SiteFrom(site).Check(), n.layout().Coast.Bounds.CheckSite(coast.SiteFrom(site))); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "site %.80q: %v", site.ID, err)
		return
	}
	home, settled := n.homeFor(w, r, site)
	if !settled {
		return
	}
	act, done := n.act(w, r, home, api.Act{Kind: api.PutSite, Site: &site})
	if !done {
		return
	}
	put := PutSite{Site: site, Sector: n.layout().Sectors[home].ID, EffectMs: act.EffectMs}
	if !slices.ContainsFunc(n.ledger.List(), func(c credential.Credential) bool { return c.Site == site.ID }) {
		issued := credential.Issue(credential.Credential{Role: credential.Site, Site: site.ID}, n.log.NowMs())
		if !n.record(w, r, issued.Credential) {
			return
		}
		// If the claim cannot be logged, a second token is better than none.
		if first, _ := n.claim(r.Context(), siteClaim{Site: site.ID, Credential: issued.ID}); first.Credential == issued.ID {
			put.Token = issued.Token
		} else if issued.Revoked = true; !n.record(w, r, issued.Credential) {
			return
		}
	}
	answer.JSON(w, http.StatusOK, put)
}

// homeFor returns the one sector that a site is in, or may join. If that cannot be settled, it answers the request.
func (n *node) homeFor(w http.ResponseWriter, r *http.Request, site api.Site) (home int, settled bool) {
	if !n.hearOfSite(w, r, site.ID) {
		return 0, false
	}
	if home, known := n.replicas.Home(site.ID); known {
		return home, true
	}
	layout := n.layout()
	first, err := n.claim(r.Context(), siteClaim{Site: site.ID, Sector: layout.Sectors[layout.SectorAt(site.Lat, site.Lon)].ID})
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "the new site's sector could not be logged: try again when a majority of the nodes is up: %v", err)
		return 0, false
	}
	if !n.hearOfSite(w, r, site.ID) {
		return 0, false
	}
	if home, known := n.replicas.Home(site.ID); known {
		return home, true
	}
	if home, settled = n.layout().SectorIndex(first.Sector); !settled {
		answer.Errorf(w, http.StatusServiceUnavailable, "the site is to join sector %s, of which this node has not heard: send it again, to another node", first.Sector)
	}
	return home, settled
}
