package tracking

import (
	"cmp"
	"slices"
)

// Handover tells a region the names of the vessels that a neighbour shows in its margin. It takes
// effect well after the final second that it comes from, which leaves time to log it.
type Handover struct {
	From, To int // regions
	TimeMs   int64
	Tracks   []HandedTrack
	// MMSIs are those of the vessels that it shows and the other region cannot hear.
	MMSIs []uint32 `json:",omitempty"`
	// Reports are only for a region that is splitting from the sender.
	Reports []HandedReport `json:",omitempty"`
}

// HandedTrack is a vessel that the sender shows. Near a seam it has a course.
type HandedTrack struct {
	Trace
	Course Course `json:",omitzero"`
}

const (
	handoverEveryMs = 3000
	handoverDelayMs = 10_000
	// MMSIs go to this many regions on each side along the coast.
	// The bound keeps a region's work the same however long the coast is.
	mmsisEveryMs, mmsiRegions = 2 * handoverEveryMs, 16
)

// handovers lists, for each region near this one, the vessels shown here that it can hear, and now and
// then the MMSIs of those that it cannot.
func (s *step) handovers() (handovers []*Handover) {
	if s.TimeMs%handoverEveryMs != 0 {
		return nil
	}
	mmsis, nearSeam := make([]uint32, len(s.vessels)), make([]bool, len(s.vessels))
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.dead && v.Shown {
			mmsis[g], nearSeam[g] = s.broadcastMMSI(g), s.layCourse(int32(g))
		}
	}
	for to := range s.Layout.Regions {
		apart := s.Layout.Regions[to].Place - s.Layout.Regions[s.Region].Place
		tellMMSIs := s.TimeMs%mmsisEveryMs == 0 && max(apart, -apart) <= mmsiRegions
		neighbour := slices.Contains(s.Layout.Regions[s.Region].Neighbours(), to)
		if to == s.Region || !tellMMSIs && !neighbour {
			continue
		}
		h := &Handover{From: s.Region, To: to, TimeMs: s.TimeMs + handoverDelayMs, Reports: s.unheardBy(to)}
		for g := range s.vessels {
			v := &s.vessels[g]
			if v.dead || !v.Shown {
				continue
			}
			if anchor := s.labelOf(s.sources[v.anchor]).Report; s.Layout.Regions[to].Hears(anchor.Lat, anchor.Lon) {
				h.Tracks = append(h.Tracks, s.handed(int32(g), nearSeam[g]))
			} else if tellMMSIs && mmsis[g] != 0 {
				h.MMSIs = append(h.MMSIs, mmsis[g])
			}
		}
		if neighbour || len(h.MMSIs) > 0 { // an empty one tells a neighbour that this region runs
			handovers = append(handovers, h)
		}
	}
	return handovers
}

func (s *step) handed(g int32, nearSeam bool) HandedTrack {
	if nearSeam {
		return HandedTrack{s.traceOf(g, allLabels), s.vessels[g].Course}
	}
	return HandedTrack{Trace: s.traceOf(g, fewLabels)}
}

// adopt gives vessels the names that neighbours have handed over. A vessel that this region already
// shows keeps its own name, unless the other is older.
func (s *step) adopt() {
	inOrder := func(a, b *Handover) int { return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), a.From-b.From) }
	for _, h := range slices.SortedFunc(slices.Values(s.Handovers), inOrder) {
		if h.From == s.Region {
			continue // a receipt
		}
		for k := range h.Tracks {
			handed := &h.Tracks[k].Trace
			v := s.recognise(handed)
			if v == nil || v.ID == handed.ID || v.Shown && !handed.olderThan(v.Name) {
				continue
			}
			// If two regions show two vessels under one id, the later region gives way.
			bearer := s.bearerOf(handed.ID)
			if bearer == nil || (!bearer.Shown || !v.Shown && h.From < s.Region) && !s.mayStillBe(bearer, handed) {
				s.rename(v, handed.Name)
				v.Confirmed = true
			}
		}
	}
}

// mayStillBe reports whether a vessel may be the handed one, though the labels are mostly another's. A
// handover is many seconds old, and they may have gone over to one that was passing. A single label proves nothing.
func (s *step) mayStillBe(v *vessel, handed *Trace) bool {
	return len(handed.Labels) == 1 || s.countLabels(v, handed.Labels) > 0
}
