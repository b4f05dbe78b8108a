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
	if !n.hearOfSite(w, r, site.ID) {
		return
	}
	home, known := n.replicas.Home(site.ID)
	if !known {
		home = n.layout().SectorAt(site.Lat, site.Lon)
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
		put.Token = issued.Token
	}
	answer.JSON(w, http.StatusOK, put)
}
