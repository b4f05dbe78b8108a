package sector

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// A few labels are enough to find a vessel again.
const labelsHandedOver = 6

// handover is all that passes from one set of rules to the next. Its form is gzipped JSON, and any version must be able
// to read any other's: a field may be added, but none is ever renamed or given another meaning.
type handover struct {
	// ClockMs says that it holds the acts which were logged before this time. The new rules take the rest from the log.
	ClockMs  int64           `json:"clock_ms"`
	Sites    siteList        `json:"sites"`
	Receipts receipts        `json:"receipts"`
	Orders   orders          `json:"orders"`
	Watch    alerts.Handover `json:"watch"`
	Vessels  []namedVessel   `json:"vessels"`
	Sought   []soughtVessel  `json:"sought,omitempty"`
	// Lessons keep a site that has been found wrong from being trusted again.
	Lessons []tracking.Lesson `json:"lessons,omitempty"`
	Slow    []api.Scan        `json:"slow,omitempty"` // the last reports of the labels that are seldom reported
	// LacksSlow asks the new rules to search history for those.
	LacksSlow bool `json:"lacks_slow,omitempty"`

	Divisions []coast.Division `json:"divisions"`
	// The titles at the borders name regions, so they hold only while the layout has this fingerprint.
	Layout   string          `json:"layout"`
	Register border.Register `json:"register"`
	// Claimed are the ids near enough to a border for a later final to have given them away.
	Claimed []string `json:"claimed"`
	// Whereabouts let the new rules tell the other sectors when a label leaves them.
	Whereabouts whereabouts `json:"whereabouts,omitempty"`

	// WatchedMs is the last second whose alerts it has, if that is after its clock.
	WatchedMs int64 `json:"watched_ms,omitempty"`
	// StoppedMs, unless it is 0, says that its rules read no tick after this time.
	StoppedMs int64 `json:"stopped_ms,omitempty"`
}

type namedVessel struct {
	ID     string          `json:"id"`
	Labels [][2]string     `json:"labels"` // site and label
	Sender uint32          `json:"sender,omitempty"`
	Last   *tracking.Place `json:"last,omitempty"`
	// If it has stopped broadcasting, no report says these any more.
	MMSI        uint32           `json:"mmsi,omitempty"`
	Particulars *api.Particulars `json:"particulars,omitempty"`
}

// soughtVessel gets its id back only where it was heading, since a restore may come long after.
type soughtVessel struct {
	namedVessel
	Fix    api.State `json:"fix"`
	SeenMs int64     `json:"seen_ms"`
}

func (v namedVessel) name() tracking.Name {
	name := tracking.Name{ID: v.ID, Sender: v.Sender, Last: v.Last, MMSI: v.MMSI, Particulars: v.Particulars}
	for _, l := range v.Labels {
		name.Labels = append(name.Labels, tracking.Label{Site: l[0], Label: l[1]})
	}
	return name
}

// Handover returns what new rules need of the state after a final, for TakeOver.
func (c *Cut) Handover() []byte {
	saved, watch := c.after.saved, c.after.watch()
	h := handover{
		ClockMs: CutMs(c.TimeMs, FinalRevision), Sites: saved.Sites, Receipts: saved.Receipts,
		Orders: saved.Orders.after(watch.owed), Watch: watch.memory.Handover(everywhere),
		Divisions: saved.Divisions, Layout: c.after.layout.Fingerprint(), Register: c.after.border().Register, Whereabouts: saved.Whereabouts,
	}
	h.Lessons = c.after.inherited.lessonsAfter(c.after.sound(), c.sites.At(maxTimeMs))
	for _, claim := range c.after.border().notice.Claims {
		h.Claimed = append(h.Claimed, claim.ID)
	}
	if memory, sites := orElse(c.after.live, c.after.sound)(), c.sites.At(maxTimeMs); memory != nil {
		named := map[string]bool{}
		for _, name := range memory.Names(sites) {
			named[name.ID], h.Vessels = true, append(h.Vessels, handedOver(name))
		}
		for _, name := range memory.Sought(sites) {
			if !named[name.ID] {
				h.Sought = append(h.Sought, soughtVessel{handedOver(name), *name.Fix, name.SeenMs})
			}
		}
	}
	h.Slow = slowReportsIn(c.after.sound(), c.sites)
	return h.pack()
}

func handedOver(name tracking.Name) namedVessel {
	vessel := namedVessel{ID: name.ID, Sender: name.Sender, Last: name.Last, MMSI: name.MMSI, Particulars: name.Particulars}
	for _, l := range name.Labels[:min(len(name.Labels), labelsHandedOver)] {
		vessel.Labels = append(vessel.Labels, [2]string{l.Site, l.Label})
	}
	return vessel
}

func everywhere(_, _ float64) bool { return true }

func namesIn(memory *tracking.Memory, sites []coast.Site) []tracking.Name {
	if memory == nil {
		return nil
	}
	return memory.Names(sites)
}

func (h *handover) pack() []byte {
	var b bytes.Buffer
	zipped, _ := gzip.NewWriterLevel(&b, gzip.BestSpeed) // the level is valid
	_ = json.NewEncoder(zipped).Encode(h)                // its numbers are finite, and a buffer takes anything
	_ = zipped.Close()
	return b.Bytes()
}

func unpackHandover(packed []byte) (h handover, err error) {
	zipped, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		err = json.NewDecoder(zipped).Decode(&h)
	}
	if err != nil {
		return h, fmt.Errorf("the handover cannot be read: %w", err)
	}
	return h, nil
}

// HandoverOfDivisions is for a sector that has lost all else. It returns nil unless the sector has divided.
func HandoverOfDivisions(layout *coast.Layout, index int, clockMs int64) []byte {
	founded := lineageOf(layout, index)
	h := handover{ClockMs: clockMs, Divisions: founded.among(layout.Divisions)}
	if len(h.Divisions) == 0 {
		return nil
	}
	return h.pack()
}

// HandoverMs returns the log's clock at which a handover was taken.
func HandoverMs(packed []byte) (int64, error) {
	h, err := unpackHandover(packed)
	return h.ClockMs, err
}

// TakeOver returns a sector that begins at a restart record, logged at some time. Fed its log from ReplayFromMs on,
// it knows which reports were accepted, and every act. Without a handover it has only the record's sites.
func TakeOver(layout *coast.Layout, index int, clockMs int64, record Record) (*Sector, error) {
	if record.Handover == nil {
		return Restart(layout, index, clockMs, record.Sites), nil
	}
	h, err := unpackHandover(record.Handover)
	if err != nil {
		return nil, err
	}
	h.Orders.Rulings = h.Orders.Rulings.handedOver(h.Vessels, h.ClockMs)
	s := h.sector(layout, index, clockMs)
	if e := newEpilogue(layout, index, h, clockMs); e != nil {
		s.awaitEpilogue(e)
	}
	return s, nil
}

// sector returns one that begins from the handover at a time.
func (h handover) sector(layout *coast.Layout, index int, clockMs int64) *Sector {
	s := Restart(layout, index, clockMs, nil)
	s.resumedMs, s.sites, s.receipts = min(h.ClockMs, clockMs), h.Sites.indexed(), h.Receipts
	if h.Layout == layout.Fingerprint() {
		s.final.border = reviewedAs(h.Register)
	}
	if s.canMake(h.Divisions) { // the layout has only those that this node has heard of
		s.agreed = h.Divisions
	}
	s.watch, s.inherited = newWatch(h.Orders, h.Watch.Resume(clockMs)), inherit(h.names(clockMs), clockMs+inheritedForMs, h.Lessons)
	s.post.whereabouts = h.Whereabouts.clone()
	s.takeSlowReports(h.Slow)
	s.live.handed = true
	return s
}

// names returns the ids that a sector which begins at a time takes over.
func (h handover) names(clockMs int64) (names []tracking.Name) {
	missedFinals := lastFinalMs(clockMs) > lastFinalMs(h.ClockMs) // which may have given the claimed ids to a neighbour
	switchedOff := h.Watch.SwitchedOff()                          // all that the first version says of dark vessels
	for _, vessel := range h.Vessels {
		vessel.MMSI = cmp.Or(vessel.MMSI, switchedOff[vessel.ID])
		name := vessel.name()
		name.Former = missedFinals && slices.Contains(h.Claimed, vessel.ID)
		names = append(names, name)
	}
	for _, vessel := range h.Sought {
		name := vessel.name()
		name.Fix, name.SeenMs, name.Former = &vessel.Fix, vessel.SeenMs, missedFinals && slices.Contains(h.Claimed, vessel.ID)
		names = append(names, name)
	}
	return names
}
