// Package scope decides what a scoped token may see. It is pure.
//
// What it returns is built field by field, so that a field which a message gains later reaches no such token by itself.
// In doubt it hides (journal/scoped-tokens.md).
package scope

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/kin"
	"coastpic/internal/marks"
)

// Check says what is wrong with a new scope, given the zones that stand.
func Check(scope api.Scope, zones []api.Zone) error {
	if scope.Zones != nil && len(scope.Zones) == 0 {
		return errors.New(`the scope's "zones" is empty: name some, or leave it out for the whole coast`)
	}
	for _, id := range scope.Zones {
		if !slices.ContainsFunc(zones, func(z api.Zone) bool { return z.ID == id }) {
			return fmt.Errorf("there is no zone %.80q: draw it first", id)
		}
	}
	for _, class := range scope.Hide {
		if class == "" || marks.CheckClass(class) != nil {
			return fmt.Errorf(`the scope's "hide" has %.40q: give some of %v`, class, api.Classes)
		}
	}
	return nil
}

// Facts are what every scope is judged by, as they now stand. So the past of a vessel that is hidden now is hidden too.
type Facts struct {
	Zones   []api.Zone
	Classed map[api.Class]Vessels
	// Sectors have answered. Any other may know a hidden vessel by an id that is not here.
	Sectors []string
}

// Sight is one scope under some facts. It never changes.
type Sight struct {
	api.Scope
	Waters  []api.Zone // those of the scope's zones that stand, without their rules
	rings   []coast.Ring
	hidden  Vessels
	sectors []string
	later   map[string]api.Period // see Knowing
	asked   api.Period            // see During
}

// Sight returns that of a scope.
func (f *Facts) Sight(scope api.Scope) *Sight {
	s := &Sight{Scope: scope, sectors: f.Sectors, asked: kin.Always}
	for _, zone := range f.Zones {
		if slices.Contains(scope.Zones, zone.ID) {
			s.Waters = append(s.Waters, api.Zone{ID: zone.ID, Name: zone.Name, Polygon: zone.Polygon, Entry: zone.Entry})
			s.rings = append(s.rings, coast.NewRing(zone.Polygon))
		}
	}
	for _, class := range scope.Hide {
		s.hidden = s.hidden.With(f.Classed[class])
	}
	return s
}

// Told is a sight as one node sends it to another.
type Told struct {
	Scope  api.Scope
	Waters []api.Zone
	Hidden Vessels
}

// Told returns nil for no sight.
func (s *Sight) Told() *Told {
	if s == nil {
		return nil
	}
	return &Told{s.Scope, s.Waters, s.hidden}
}

// Sight returns the one that was told.
func (t *Told) Sight() *Sight {
	s := (&Facts{Zones: t.Waters}).Sight(t.Scope)
	s.hidden = t.Hidden
	return s
}

// Trusts says why nothing of a sector may be shown, if so.
func (s *Sight) Trusts(sector string) error {
	if !slices.Contains(s.sectors, sector) {
		return fmt.Errorf("sector %s has not said what this token may see: try again, or another node", sector)
	}
	return nil
}

// Covers reports whether a point lies in the scope's waters.
func (s *Sight) Covers(lat, lon float64) bool {
	for i := range s.rings {
		if ring := &s.rings[i]; ring.Bounds.Contains(lat, lon) && ring.Contains(lat, lon) {
			return true
		}
	}
	return len(s.Zones) == 0
}

// KnownFromMs is the earliest time that it Knows.
func (s *Sight) KnownFromMs() int64 { return s.hidden.KnownFromMs }

// Knows says why nothing of a time may be shown, if so.
func (s *Sight) Knows(timeMs int64) error {
	if timeMs < s.hidden.KnownFromMs {
		return fmt.Errorf("what this token may see is known only from %s on, since a sector does not answer or has had to forget older ids: try again, or a later time",
			time.UnixMilli(s.hidden.KnownFromMs).UTC().Format(time.RFC3339))
	}
	return nil
}

// During returns the sight for what happened in a period. Without it, an id is hidden if it ever was.
func (s *Sight) During(fromMs, toMs int64) *Sight {
	then := *s
	then.asked = api.Period{FromMs: fromMs, ToMs: toMs}
	return &then
}

// At is During, for one time.
func (s *Sight) At(timeMs int64) *Sight { return s.During(timeMs, timeMs) }

// Knowing returns the sight for findings that are newer than its facts, and have brought their own links.
func (s *Sight) Knowing(links []kin.Link) *Sight {
	wiser := *s
	wiser.later = kin.Of(links, s.hidden.When)
	return &wiser
}

// Hides reports whether a vessel is hidden, by the class that it was shown with, or by its MMSI or any of its ids. Every route asks it.
func (s *Sight) Hides(class api.Class, mmsi uint32, ids ...string) bool {
	overlaps := func(p api.Period) bool { return p.ToMs != 0 && p.FromMs <= s.asked.ToMs && s.asked.FromMs <= p.ToMs }
	return slices.Contains(s.Hide, class) || overlaps(s.hidden.When(mmsi, "")) ||
		slices.ContainsFunc(ids, func(id string) bool { return id != "" && (overlaps(s.hidden.When(0, id)) || overlaps(s.later[id])) })
}

// HidesKin reports whether a track is hidden for the ids in its `was`, `maybe_was` or `part_of`.
// Those that are themselves only guesses do not count, or a crowd would be hidden with each vessel.
func (s *Sight) HidesKin(ids ...string) bool {
	return slices.ContainsFunc(ids, func(id string) bool {
		_, found := slices.BinarySearch(s.hidden.IDs, id)
		return found
	})
}

type sightKey struct{}

// With marks a request's context with a way to its caller's newest sight.
func With(ctx context.Context, newest func() *Sight) context.Context {
	return context.WithValue(ctx, sightKey{}, newest)
}

// Of returns that sight, or nil for a caller that has no scope.
func Of(ctx context.Context) *Sight {
	if newest, scoped := ctx.Value(sightKey{}).(func() *Sight); scoped {
		return newest()
	}
	return nil
}
