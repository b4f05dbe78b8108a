package node

import (
	"context"
	"net/http"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

// actOnSite returns the handler of an act that names only a site.
func (n *node) actOnSite(kind api.ActKind) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n.actOnSites(w, r, api.Act{Kind: kind, SiteID: r.PathValue("id")})
	}
}

func (n *node) actOnSites(w http.ResponseWriter, r *http.Request, act api.Act) {
	if !sector.ForEverySector(&act) {
		known, ok := n.hasSite(w, r, act.SiteID)
		if ok && !known {
			answer.Errorf(w, http.StatusNotFound, "there is no site %.80q: GET /v1/sites lists them", act.SiteID)
		}
		if !known {
			return
		}
	}
	if act, _, done := n.enter(w, r, act); done {
		answer.JSON(w, http.StatusOK, act)
	}
}

// hasSite reports whether a site is in any sector. If it cannot tell, it answers the request.
func (n *node) hasSite(w http.ResponseWriter, r *http.Request, id string) (known, ok bool) {
	known, err := n.lookUpSite(r.Context(), id)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "a sector has yet to tell the directory which sites it has: send it again once each has been up")
	}
	return known, err == nil
}

func (n *node) lookUpSite(ctx context.Context, id string) (known bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	_, err = n.directory.Await(ctx, func(s directory.State) bool {
		_, known = n.replicas.Home(id)
		known = known || s.Fact(directory.Home, id) != nil
		return known || n.replicas.KnowsSites()
	})
	return known && err == nil, err
}

// putLimits sets the limits of the site that the path names, or else of every site.
func (n *node) putLimits(w http.ResponseWriter, r *http.Request) {
	asked := api.Act{Kind: api.SetLimits, SiteID: r.PathValue("id"), Limits: new(api.Limits)}
	if err := decodeBody(w, r, actBytes, asked.Limits); err != nil {
		answer.Errorf(w, http.StatusBadRequest, `the body is not an object of "reports", "crowd", "text_bytes" and "vessels": %v`, err)
		return
	}
	if err := sector.CheckLimits(asked.Limits); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	n.actOnSites(w, r, asked)
}

func (n *node) changes(w http.ResponseWriter, r *http.Request) {
	region, _ := n.layout().RegionIndex(r.PathValue("region")) // atReplica has checked it
	changes, err := n.replicas.Changes(n.layout().Regions[region].Sector)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "try again, or another node: %v", err)
		return
	}
	answer.JSON(w, http.StatusOK, changes)
}
