package node

import (
	"encoding/json"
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
	home, known := n.replicas.Home(act.SiteID)
	if !known {
		answer.Errorf(w, http.StatusNotFound, "there is no site %.80q: GET /v1/sites lists them", act.SiteID)
		return
	}
	if act, done := n.act(w, r, home, act); done {
		answer.JSON(w, http.StatusOK, act)
	}
}

// putLimits sets the limits of the site that the path names, or else of every site.
func (n *node) putLimits(w http.ResponseWriter, r *http.Request) {
	asked := api.Act{Kind: api.SetLimits, SiteID: r.PathValue("id"), Limits: new(api.Limits)}
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, actBytes))
	body.DisallowUnknownFields() // a misspelt limit would silently be set to its default
	if err := body.Decode(asked.Limits); err != nil {
		answer.Errorf(w, http.StatusBadRequest, `the body is not an object of "reports", "crowd" and "text_bytes": %v`, err)
		return
	}
	if !sector.ForEverySector(&asked) {
		n.actAtHome(w, r, asked)
		return
	}
	var act api.Act
	for index := range n.layout().Sectors {
		var done bool
		if act, done = n.act(w, r, index, asked); !done {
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
