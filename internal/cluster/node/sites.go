package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// silentAfterMs is as long as a report may take, so a site that is only slow is never called silent.
const silentAfterMs = 10_000

// pastSilentAfterMs is longer, since history has each scan's own time, and not that of its arrival.
const pastSilentAfterMs = 15_000

// Sites is the answer to GET /v1/sites.
type Sites struct {
	Sites []Site `json:"sites"`
	// Groups are sites that appear to share inputs. That two are not grouped never shows them to be independent.
	Groups [][]string `json:"groups"`
}

// Site is how one site is doing.
type Site struct {
	coast.Site
	State  string     `json:"state"` // ok, silent, suspect, quarantined or unknown
	Limits api.Limits `json:"limits"`
	gateway.Traffic
	api.SiteAudit
}

// onceRestored holds back a list of sites that may lack the last changes of the backup that the node has started from.
func (n *node) onceRestored(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if n.restored {
			if err := n.replicas.HaveListed(n.directory.Known()); err != nil {
				answer.Errorf(w, http.StatusServiceUnavailable, "the node has just been restored: try again: %v", err)
				return
			}
		}
		next(w, r)
	}
}

func (n *node) sites(w http.ResponseWriter, r *http.Request) {
	if text := r.FormValue("at_ms"); text != "" {
		n.pastSites(w, r, text)
		return
	}
	returns := n.census.Take(r.Context())
	returns = append(slices.Clip(returns), census.Return{Traffic: n.census.TrafficBesides(returns)})
	describe := func() Sites { return describeSites(n.replicas.Coast(), n.replicas.Terms(), returns, n.log.NowMs()) }
	described := describe()
	if slices.ContainsFunc(described.Sites, func(s Site) bool { return s.State == "silent" }) {
		logged := n.loggedTraffic(r)
		returns = append(returns, logged)
		described = describe()
		described.doubtSilences(logged)
	}
	answer.Long(w, r, func() any { return described })
}

// doubtSilences calls no site silent whose sector has not answered, since another node may be taking its scans.
func (s Sites) doubtSilences(answered census.Return) {
	for i := range s.Sites {
		site := &s.Sites[i]
		if _, known := answered.Logged[site.ID]; !known && site.State == "silent" {
			site.State, site.Reason = "unknown", "its sector has not told this node when it was last heard"
		}
	}
}

// loggedTraffic gives when the logs last heard each site, since the gateway that took its last scan may have died.
func (n *node) loggedTraffic(r *http.Request) census.Return {
	ctx, cancel := context.WithTimeout(r.Context(), n.census.Patience())
	defer cancel()
	return census.Return{Logged: n.desk.Contacts(r.WithContext(ctx), alerts.Now)}
}

// pastSites answers with the sites as they were at a time. History keeps no counts, and of an audit only the verdict is given.
func (n *node) pastSites(w http.ResponseWriter, r *http.Request, text string) {
	atMs, err := strconv.ParseInt(text, 10, 64)
	if err != nil || atMs <= 0 || atMs > n.log.NowMs() {
		answer.Errorf(w, http.StatusBadRequest, "at_ms is %.40q: give a time that has passed, in Unix milliseconds", text)
		return
	}
	contacts := n.desk.Contacts(r, atMs)
	then := describeSites(asContacted(n.replicas.Coast(), contacts), nil, nil, atMs)
	for i := range then.Sites {
		site := &then.Sites[i]
		contact, known := contacts[site.ID]
		switch site.LastHeardMs = contact.HeardMs; {
		case !known:
			site.State, site.Reason = "unknown", "history cannot say how it stood then"
		case contact.Outage:
			site.State, site.Reason = "silent", "its sector was down, and took no reports"
		case contact.Excluded:
			site.State, site.Reason = "quarantined", "an administrator had left it out of the picture"
		default:
			if site.Reason = contact.Suspicion; contact.Hung {
				site.Hung, site.Reason = true, cmp.Or(site.Reason, "its tracker seemed to have hung")
			}
			site.Suspect = site.Reason != ""
			site.judgeContact(atMs, pastSilentAfterMs)
		}
	}
	answer.Long(w, r, func() any { return then })
}

// asContacted returns a coast with the sites that history describes, and those of today of which it cannot tell.
func asContacted(c coast.Coast, contacts map[string]desk.Contact) coast.Coast {
	byID := map[string]coast.Site{}
	for _, site := range c.Sites {
		byID[site.ID] = site
	}
	for id, contact := range contacts {
		if contact.Site != nil {
			byID[id] = *contact.Site
		} else if contact.Absent {
			delete(byID, id)
		}
	}
	c.Sites = slices.SortedFunc(maps.Values(byID), func(a, b coast.Site) int { return cmp.Compare(a.ID, b.ID) })
	return c
}

func describeSites(c coast.Coast, terms map[string]sector.Terms, returns []census.Return, nowMs int64) Sites {
	traffic, audits, shares := map[string]gateway.Traffic{}, map[string]api.SiteAudit{}, map[string][]string{}
	for _, r := range returns {
		census.AddTraffic(traffic, r.Traffic)
		for id, contact := range r.Logged {
			sum := traffic[id]
			sum.LastHeardMs = max(sum.LastHeardMs, contact.HeardMs)
			traffic[id] = sum
		}
		for _, audit := range r.Audits {
			if best, known := audits[audit.Site]; !known || audit.Evidence > best.Evidence {
				audits[audit.Site] = audit
			}
			for _, other := range audit.SharesWith {
				shares[audit.Site], shares[other] = append(shares[audit.Site], other), append(shares[other], audit.Site)
			}
		}
	}
	described := Sites{Sites: []Site{}, Groups: groups(shares)}
	for _, s := range c.Sites {
		site := Site{Site: s, Limits: terms[s.ID].Limits, Traffic: traffic[s.ID], SiteAudit: audits[s.ID]}
		site.SiteAudit.Site, site.Inflation = s.ID, max(1, site.Inflation)
		site.SharesWith = append([]string{}, slices.Compact(slices.Sorted(slices.Values(shares[s.ID])))...)
		site.doubtPlace()
		site.judge(terms[s.ID].Standing, nowMs)
		described.Sites = append(described.Sites, site)
	}
	return described
}

// doubtPlace is for a site that is taken to stand at its mast, and says that it is somewhere else.
func (s *Site) doubtPlace() {
	const apartM = 1000
	mast := coast.Bounds{West: s.Lon, South: s.Lat, East: s.Lon, North: s.Lat}.Widened(apartM)
	if s.HasMast() && s.Origin != nil && !mast.Contains(s.Origin.Lat, s.Origin.Lon) {
		s.Suspect, s.Reason = true, `its scans come from over 1 km from its place: correct its "lat" and "lon", or give it "moving": true`
	}
}

func (s *Site) judge(standing sector.Standing, nowMs int64) {
	if standing == sector.Quarantined {
		s.State, s.Reason = "quarantined", "an administrator has put it in quarantine, so its reports are refused"
	} else {
		s.judgeContact(nowMs, silentAfterMs)
	}
}

func (s *Site) judgeContact(nowMs, mostQuietMs int64) {
	const remoteQuietMs = 3600_000 // LRIT and VMS come in batches
	if coast.Kind(s.Kind) == coast.Remote && s.LastRefusalMs <= s.LastHeardMs {
		mostQuietMs = remoteQuietMs
	}
	switch quietMs := nowMs - s.LastHeardMs; {
	case quietMs > mostQuietMs && s.LastRefusalMs > s.LastHeardMs && nowMs-s.LastRefusalMs <= silentAfterMs:
		s.State, s.Reason = "silent", fmt.Sprintf("nothing that it sends counts (%s)", s.LastRefusal)
	case -quietMs > mostQuietMs:
		s.State, s.Reason = "silent", "the nodes' clocks have been set back, and nothing counts until they reach its last scan"
	case s.LastHeardMs == 0:
		s.State, s.Reason = "silent", "no scan from it is known to have counted"
	case quietMs > mostQuietMs:
		s.State, s.Reason = "silent", fmt.Sprintf("its last scan that counted came %d s ago", quietMs/1000)
	case s.Suspect:
		s.State = "suspect"
	default:
		s.State = "ok"
	}
}

// groups returns the connected components of a symmetric relation, each in order.
func groups(shares map[string][]string) [][]string {
	all, seen := [][]string{}, map[string]bool{}
	for _, first := range slices.Sorted(maps.Keys(shares)) {
		if seen[first] {
			continue
		}
		seen[first] = true
		group := []string{first}
		for i := 0; i < len(group); i++ {
			for _, other := range shares[group[i]] {
				if !seen[other] {
					seen[other], group = true, append(group, other)
				}
			}
		}
		slices.Sort(group)
		all = append(all, group)
	}
	return all
}
