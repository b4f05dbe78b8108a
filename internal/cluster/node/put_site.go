package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
)

// PutSite is the answer to PUT /v1/sites/{id}.
type PutSite struct {
	api.Site
	Sector   string `json:"sector"`
	EffectMs int64  `json:"effect_ms"`
	Token    string `json:"token,omitempty"` // given once, to a site that has never had one
}

func (n *node) putSite(w http.ResponseWriter, r *http.Request) {
	site := api.Site{ID: r.PathValue("id"), Lat: math.NaN(), Lon: math.NaN(), RangeM: math.NaN()} // so that what is left out is refused
	if err := decodeBody(w, r, actBytes, &site); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "the body is not a site as in the coast file: %v", err)
		return
	}
	if site.ID != r.PathValue("id") {
		answer.Errorf(w, http.StatusBadRequest, "the body is of site %.80q, and the path names %.80q", site.ID, r.PathValue("id"))
		return
	}
	if coast.Kind(site.Kind) == coast.Remote {
		for _, unneeded := range []*float64{&site.Lat, &site.Lon, &site.RangeM} {
			if math.IsNaN(*unneeded) {
				*unneeded = 0
			}
		}
	}
	var noRange error
	if math.IsNaN(site.RangeM) {
		site.RangeM, noRange = 0, errors.New(`"range_m" is missing`)
	}
	if err := cmp.Or(coast.SiteFrom(site).Check(), n.layout().Coast.Bounds.CheckSite(coast.SiteFrom(site)), noRange); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "site %.80q: %v", site.ID, err)
		return
	}
	if _, ok := n.hasSite(w, r, site.ID); !ok {
		return
	}
	act, home, done := n.enter(w, r, api.Act{Kind: api.PutSite, Site: &site}, n.homeFor(site))
	if !done {
		return
	}
	token, err := n.firstToken(r.Context(), site.ID)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "the site is saved, but has no token yet: send it again, or issue one: %v", err)
		return
	}
	answer.JSON(w, http.StatusOK, PutSite{Site: site, Sector: n.layout().Sectors[home].ID, EffectMs: act.EffectMs, Token: token})
}

// homeFor proposes the sector that a site is to join. The first proposal stands, unless its sector has since been taken back.
func (n *node) homeFor(site api.Site) *directory.Fact {
	index, known := n.replicas.Home(site.ID)
	if !known {
		index = n.layout().SectorAt(site.Lat, site.Lon)
	}
	home := directory.TextFact(directory.Home, site.ID, n.layout().Sectors[index].ID)
	if first := n.directory.Logged().Fact(directory.Home, site.ID); first != nil && n.wasTakenBack(first.Text()) {
		home.Rank = first.Rank + 1
	}
	return home
}

func anyIsFor(credentials []credential.Credential, site string) bool {
	return slices.ContainsFunc(credentials, func(c credential.Credential) bool { return c.Site == site })
}

// firstToken issues one to a site that has never had any. Of two requests at once, only one gets it.
func (n *node) firstToken(ctx context.Context, site string) (token string, err error) {
	if anyIsFor(n.ledger.List(), site) {
		return "", nil
	}
	issued := credential.Issue(credential.Credential{Role: credential.Site, Site: site}, n.log.NowMs())
	claim := directory.TextFact(directory.FirstToken, site, issued.ID)
	after, err := n.ledger.Write(ctx, directory.Record{Unless: []*directory.Fact{claim}, Facts: append(credential.Facts(issued.Credential), claim)})
	if err != nil || after.Fact(directory.FirstToken, site).Text() != issued.ID {
		return "", err
	}
	return issued.Token, nil
}

// coastFor answers with this node's own copy of the coast, so that consoles open while the directory is down. A command that
// skips whatever is as it should be asks for the settled sites: those whose last saved change is in force, and that have had a credential.
func (n *node) coastFor(g *guard) http.HandlerFunc {
	settled := g.admin(g.current(func(w http.ResponseWriter, _ *http.Request) {
		saved := map[string]coast.Site{}
		for _, entry := range n.directory.Logged().Entries {
			if act := entry.Act; act.Kind == api.PutSite {
				saved[act.Site.ID] = coast.SiteFrom(*act.Site)
			} else if act.Kind == api.RemoveSite {
				saved[act.SiteID] = coast.Site{}
			}
		}
		running, credentials := n.replicas.Coast(), n.ledger.List()
		running.Sites = slices.DeleteFunc(running.Sites, func(site coast.Site) bool {
			last, changed := saved[site.ID]
			return changed && last != site || !anyIsFor(credentials, site.ID)
		})
		answer.JSON(w, http.StatusOK, running)
	}))
	return func(w http.ResponseWriter, r *http.Request) {
		switch sites := r.FormValue("sites"); sites {
		case "":
			n.coast(w, r)
		case "settled":
			settled(w, r)
		default:
			answer.Errorf(w, http.StatusBadRequest, "sites is %.40q: use settled, or leave it out", sites)
		}
	}
}
