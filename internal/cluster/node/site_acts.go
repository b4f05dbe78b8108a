package node

import (
	"context"
	"net/http"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/sector"
)

// actOnSite returns the handler of an act that names only a site.
func (n *node) actOnSite(kind api.ActKind) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n.actAtHome(w, r, api.Act{Kind: kind, SiteID: r.PathValue("id")})
	}
}

func (n *node) actAtHome(w http.ResponseWriter, r *http.Request, act api.Act) {
	if !n.hearOfSite(w, r, act.SiteID) {
		return
	}
	home, known := n.replicas.Home(act.SiteID)
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no site %.80q: GET /v1/sites lists them", act.SiteID)
		return
	}
	if act, done := n.act(w, r, home, act); done {
		answer.JSON(w, http.StatusOK, act)
	}
}

// hearOfSite makes sure that a site which this node does not know is in no sector. If it cannot, it answers the request.
func (n *node) hearOfSite(w http.ResponseWriter, r *http.Request, id string) bool {
	_, known := n.replicas.Home(id)
	return known || n.hearAll(w, r)
}

func (n *node) hearAll(w http.ResponseWriter, r *http.Request) bool {
	ctx, cancel := context.WithTimeout(r.Context(), actWithin)
	defer cancel()
	err := n.replicas.HearAll(ctx)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "this needs every sector: send it again when all are up: %v", err)
	}
	return err == nil
}

// putLimits sets the limits of the site that the path names, or else of every site.
func (n *node) putLimits(w http.ResponseWriter, r *http.Request) {
	asked := api.Act{Kind: api.SetLimits, SiteID: r.PathValue("id"), Limits: new(api.Limits)}
	if err := decodeBody(w, r, actBytes, asked.Limits); err != nil {
		answer.Errorf(w, http.StatusBadRequest, `the body is not an object of "reports", "crowd", "text_bytes" and "vessels": %v`, err)
		return
	}
	if !sector.ForEverySector(&asked) {
		n.actAtHome(w, r, asked)
		return
	}
	var act api.Act
	for told := 0; told < len(n.layout().Sectors); {
		var done bool
		if act, done = n.act(w, r, told, asked); !done {
			return
		}
		if told++; told == len(n.layout().Sectors) && !n.hearAll(w, r) { // one may have divided just before it was told
			return
		}
	}
	answer.JSON(w, http.StatusOK, act)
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
