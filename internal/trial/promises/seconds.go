package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/client"
)

// askAfterUnseenFor bounds the asking for first revisions that nobody saw, since history recomputes each one that it has.
const askAfterUnseenFor = 30 * time.Second

// Gap is a second of one sector for which a node said that there is no revision 0.
type Gap struct {
	TimeMs  int64    `json:"time_ms"`
	Regions []string `json:"regions"`
	// Uneven says that another region of the sector has it. An outage leaves out all alike.
	Uneven bool `json:"uneven,omitempty"`
}

type sectorSecond struct {
	sector string
	timeMs int64
}

// census notes which first revisions exist. Its methods are for any goroutine.
type census struct {
	mutex   sync.Mutex
	seconds map[sectorSecond]Gap
	found   int
}

func (c *census) note(sectorID string, name pictureName, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.seconds == nil {
		c.seconds = map[sectorSecond]Gap{}
	}
	key := sectorSecond{sectorID, name.timeMs}
	gap := c.seconds[key]
	if gap.TimeMs = name.timeMs; exists {
		gap.Uneven = true
		c.found++
	} else {
		gap.Regions = append(gap.Regions, name.region)
	}
	c.seconds[key] = gap
}

// addTo is called once all has been noted.
func (c *census) addTo(r *Result) {
	r.Gaps = slices.DeleteFunc(slices.Collect(maps.Values(c.seconds)), func(gap Gap) bool { return gap.Regions == nil })
	slices.SortFunc(r.Gaps, func(a, b Gap) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	r.finding(EverySecond).Examined = c.found
	if len(r.Gaps) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("revision 0: %d seconds of a sector have none", len(r.Gaps)))
	}
	r.judgeGaps()
}

func isNotFound(err error) bool {
	refusal, is := errors.AsType[*client.StatusError](err)
	return is && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusGone)
}

// takeCensus asks history for the first revisions that nobody saw, though their sector was taking reports.
func (a audit) takeCensus(ctx context.Context, t Timeline) *census {
	ctx, cancel := context.WithTimeout(ctx, askAfterUnseenFor)
	defer cancel()
	c, names, unanswered := &census{}, slices.Sorted(maps.Keys(a.nodes)), 0
	for i, second := range t {
		for _, tile := range a.layout.Regions {
			name := pictureName{tile.ID, second.TimeMs, 0}
			own := a.layoutOf(name).Sectors[a.sectorOf(name)]
			if a.pictures[name] != nil {
				c.note(own.ID, name, true)
			} else if a.tookReports(own.Regions, second) {
				if _, err := a.nodes[names[i%len(names)]].Picture(ctx, name.region, name.timeMs, 0); err == nil || isNotFound(err) {
					c.note(own.ID, name, err == nil)
				} else {
					unanswered++
				}
			}
		}
	}
	if unanswered > 0 {
		a.findings.note(fmt.Sprintf("revision 0: history did not say in time whether it has %d pictures that nobody saw", unanswered))
	}
	return c
}

// tookReports reports whether any of some regions promptly acknowledged a report that was sent in a second.
func (r *record) tookReports(regions []int, second Second) bool {
	return slices.ContainsFunc(regions, func(index int) bool {
		savedMs, saved := second.FirstSavedMs[r.layout.Regions[index].ID]
		return saved && savedMs < second.TimeMs+pictureWithinMs
	})
}

// judgeGaps excuses those that lie in or just after more than a single fault.
func (r *Result) judgeGaps() {
	row := r.finding(EverySecond)
	row.Broken, row.Examples = 0, nil
	for _, gap := range r.Gaps {
		switch {
		case gap.Uneven:
			row.breach("%v have no revision 0 of %d, though another region of their sector has", gap.Regions, gap.TimeMs)
		case !gap.follows(r.Faults):
			row.breach("%v have no revision 0 of %d, under %s", gap.Regions, gap.TimeMs, r.blame(gap.TimeMs))
		}
	}
}

// follows reports whether a gap lies in a fault that the deadlines do not cover, or just after it.
func (g Gap) follows(faults []Fault) bool {
	return slices.ContainsFunc(faults, func(fault Fault) bool {
		grave := fault.NoMajority || fault.NotAlone || slices.Contains(fault.NoMajorityIn, g.Regions[0])
		return grave && fault.FromMs-pictureWithinMs <= g.TimeMs && g.TimeMs <= fault.UntilMs+aftermathMs
	})
}
