package sector

import (
	"fmt"
	"slices"

	"coastpic/api"
)

// Standing is whether a site has a part in the picture. One that has none keeps its place among the sites. Its new
// reports are refused from the act on, and the steps forget its tracks at the act's second of effect.
type Standing string

// The standings.
const (
	Admitted    Standing = ""
	Quarantined Standing = "quarantined"
	Removed     Standing = "removed"
)

// Terms are what administrators have set for one site.
type Terms struct {
	Standing Standing   `json:"standing,omitempty"`
	Limits   api.Limits `json:"limits"`
}

// Terms returns those of each of the sector's own sites, as they will be once every change has taken effect.
func (s Sites) Terms() (all []Terms) {
	for _, site := range s.Own() {
		all = append(all, Terms{s.Standing(site.ID), s.limitsAt(site.ID, maxTimeMs)})
	}
	return all
}

// Standing returns a site's newest standing.
func (s Sites) Standing(site string) Standing { return s.list.Standings.of(site, maxTimeMs, endOfLog) }

// admits reports whether the step of a second reads a site's accepted reports of some time. After a release it reads
// none from before the quarantine, or the tracks that were forgotten would come back. A quarantine that was released
// before its second came has made nothing be forgotten.
func (s Sites) admits(site string, timeMs, stepMs int64) bool {
	if s.list.Standings.of(site, secondOf(timeMs), endOfLog) != Admitted {
		return false
	}
	return !slices.ContainsFunc(s.list.Standings, func(set setting[Standing]) bool {
		return set.Site == site && set.Value != Admitted && timeMs <= set.EffectMs && set.EffectMs <= stepMs &&
			s.list.Standings.of(site, set.EffectMs, endOfLog) != Admitted
	})
}

func (s *Sector) changeStanding(act *api.Act) (effectMs int64, err error) {
	if err := s.sites.check(act.SiteID); err != nil {
		return 0, err
	}
	standing := map[api.ActKind]Standing{api.Release: Admitted, api.Quarantine: Quarantined, api.RemoveSite: Removed}[act.Kind]
	if standing != Removed && s.sites.Standing(act.SiteID) == Removed {
		return 0, fmt.Errorf("site %q has been removed: put it again first", act.SiteID)
	}
	effectMs = s.effectOf(act, s.nextSecondMs())
	s.stand(act.SiteID, standing, effectMs)
	return effectMs, nil
}

func (s *Sector) stand(site string, standing Standing, effectMs int64) {
	s.sites.list.Standings = s.sites.list.Standings.with(setting[Standing]{site, standing, effectMs, s.now})
}

// check returns an error unless a site is the sector's own.
func (s Sites) check(site string) error {
	if _, known := s.places[site]; !known || s.isGuest(site, maxTimeMs) {
		return fmt.Errorf(`"site_id" is %.80q, and there is no such site`, site)
	}
	return nil
}
