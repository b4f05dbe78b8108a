package coast

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// MostSplits is how often one coast's regions can be split. The bound lets a node set aside a slot
// for every region that there can ever be.
const MostSplits = 32

// Seam is a line of latitude or of longitude.
type Seam struct {
	ByLat bool    `json:"by_lat"`
	At    float64 `json:"at"` // a latitude, or degrees east of the coast's western edge
}

// Split gives the north or east of a region to a new one, which takes the next free slot.
type Split struct {
	Parent int `json:"parent"`
	Seam
	// WarmUpMs is how long the new region must hear its vessels before it shows them.
	WarmUpMs int64 `json:"warm_up_ms"`
	// AfterMs is the last second that is the parent's alone. It is 0 while the split is only planned.
	AfterMs int64 `json:"after_ms"`
}

// Splits is all that has happened to a coast's regions. The list only grows, and only its last split
// can lack a time, so of two lists one always follows from the other. It is never changed in place.
type Splits struct {
	Coast string  `json:"coast"` // its fingerprint: another coast has other regions
	List  []Split `json:"list"`
}

// Epoch orders lists. It rises when a split is planned, and again when it is given its time.
func (s Splits) Epoch() int {
	if _, planned := s.Planned(); planned {
		return 2*len(s.List) - 1
	}
	return 2 * len(s.List)
}

// Planned returns the split that is still without a time, if there is one.
func (s Splits) Planned() (Split, bool) {
	if len(s.List) == 0 {
		return Split{}, false
	}
	last := s.List[len(s.List)-1]
	return last, last.AfterMs == 0
}

// LastMs is the time of the newest split that has one, or 0.
func (s Splits) LastMs() (ms int64) {
	for _, split := range s.List {
		ms = max(ms, split.AfterMs)
	}
	return ms
}

// Plan returns the list with one more split.
func (s Splits) Plan(split Split) Splits {
	return Splits{s.Coast, append(slices.Clone(s.List), split)}
}

// Time returns the list with its planned split warming up from a time.
func (s Splits) Time(nowMs int64) Splits {
	s.List = slices.Clone(s.List)
	planned := &s.List[len(s.List)-1]
	planned.AfterMs = (max(nowMs, s.LastMs()) + planned.WarmUpMs) / 1000 * 1000
	return s
}

// With returns the coast's layout after a list of splits, in place of those that this one has had.
func (l *Layout) With(splits Splits) (*Layout, error) {
	if splits.Coast != l.Splits.Coast {
		return nil, errors.New("the splits are of another coast")
	} else if len(splits.List) > MostSplits {
		return nil, fmt.Errorf(`a coast can be split only %d times: lower "sites_per_region" in the coast file`, MostSplits)
	}
	stages := []*Layout{NewLayout(l.Coast)}
	for i, split := range splits.List {
		next, err := stages[i].after(split)
		if err != nil {
			return nil, err
		}
		stages = append(stages, next)
	}
	last := stages[len(stages)-1]
	for _, stage := range stages {
		// A region that is yet to come is home to nothing, but hears all that it will.
		for _, coming := range last.Regions[len(stage.Regions):] {
			coming.setBounds(coming.FirstBounds)
			coming.toCome = true
			stage.Regions = append(stage.Regions, coming)
		}
		stage.Splits, stage.stages = splits, stages
		stage.findNeighbours()
	}
	return last, nil
}

// At returns the layout that holds for the reports and pictures of a time. It lists every region,
// those to come too.
func (l *Layout) At(timeMs int64) *Layout {
	if len(l.Splits.List) == 0 {
		return l
	}
	done := 0
	for _, split := range l.Splits.List {
		if timeMs > cmp.Or(split.AfterMs, math.MaxInt64) {
			done++
		}
	}
	return l.stages[done]
}

// Origin returns the split that made a region, and its epoch once it had its time. Both are zero for a
// region that the coast began with.
func (l *Layout) Origin(region int) (split Split, epoch int) {
	if i := region - l.founders(); i >= 0 {
		return l.Splits.List[i], 2 * (i + 1)
	}
	return Split{}, 0
}

func (l *Layout) founders() int { return len(l.Regions) - len(l.Splits.List) }

// Slots is the number of regions that the coast can come to have.
func (l *Layout) Slots() int { return l.founders() + MostSplits }

// Slot returns the place that a region has, or will have if it is ever made.
func (l *Layout) Slot(id string) (slot int, ok bool) {
	_, err := fmt.Sscanf(id, "r%d", &slot)
	return slot - 1, err == nil && slot >= 1 && slot <= l.Slots() && RegionID(slot-1) == id
}

// RegionID names the region in a slot.
func RegionID(slot int) string {
	if slot >= -1 && slot < 9 { // without fmt, since every stream asks several times a second for each region
		return "r0" + strconv.Itoa(slot+1)
	}
	return "r" + strconv.Itoa(slot+1)
}

func (l *Layout) after(split Split) (*Layout, error) {
	if split.Parent < 0 || split.Parent >= len(l.Regions) || !l.hasRoom(l.Regions[split.Parent].Bounds, split.Seam) {
		return nil, fmt.Errorf("region %s has no room for a seam at %v", RegionID(split.Parent), split.Seam)
	}
	next := *l
	next.Regions = slices.Clone(l.Regions)
	parent := &next.Regions[split.Parent]
	below, over := l.halves(parent.Bounds, split.Seam)
	parent.setBounds(below)
	next.root = l.root.cut(split, next.add(over, parent.Place))
	return &next, nil
}

// cut returns a copy of the tile in which the split's parent shares its place with a child.
func (t *tile) cut(split Split, child *tile) *tile {
	switch {
	case t.below != nil:
		return &tile{Seam: t.Seam, below: t.below.cut(split, child), over: t.over.cut(split, child)}
	case t.region == split.Parent:
		return &tile{Seam: split.Seam, below: t, over: child}
	}
	return t
}
