package state

import (
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/trackid"
)

// Outline is what each step reads of every vessel. It is small, and has no pointers.
type Outline struct {
	gaussian.Point // its consensus
	ID             trackid.ID
	Under          int32      // the place of the vessel whose track lists its local tracks, or none
	MMSI           uint32     // that it has, or has a bond with
	piece          bool       // of that vessel's hull
	Vacant         bool       // the place holds no vessel
	Entangled      bool       // some of its local tracks have their homes, or are held, on other vessels
	ListsIDs       bool       // it has had others lately
	Silent         bool       // it is seen, and no receiver hears it
	InCrowd        bool       // it is under way among several that move alike
	Spread         [3]float32 // see place
	SpeedVariance  float32    // of its consensus
	Rest
}

// Place returns the covariance of a vessel's echoes about its consensus, but for their own errors.
func (o *Outline) Place() gaussian.Plane {
	return gaussian.Plane{EE: float64(o.Spread[0]), EN: float64(o.Spread[1]), NN: float64(o.Spread[2])}
}

// Outline fills in what the vessel at some place says of itself.
func (v *Vessel) Outline(o *Outline, place int32) {
	o.ID, o.MMSI, o.piece, o.Under = v.ID, max(v.MMSI, v.BondMMSI, v.RestedMMSI), v.Piece, v.Host
	o.ListsIDs, o.Silent = v.Was != [3]trackid.ID{}, v.Sightings > 0 && (v.Dark || v.HeardUntilMs == 0)
	if v.Shown {
		o.Under = place
	}
}

func (o *Outline) code(c *codec.Codec) {
	c.Floats(&o.Lat, &o.Lon, &o.Ve, &o.Vn)
	c.SmallFloats(&o.Spread[0], &o.Spread[1], &o.Spread[2], &o.SpeedVariance, &o.Course[0], &o.Course[1])
	codec.Integers(c, &o.SteppedMs, &o.DueMs, &o.HeardMs, &o.SleepsUntilMs)
	codec.Integers(c, &o.Voices)
	c.Flags(&o.WellSeen, &o.InRounds, &o.Rested, &o.Vacant, &o.Entangled, &o.InCrowd)
}

// Restore makes again what a memory does not store.
func (m *Memory) Restore() {
	m.Outlines = append(m.Outlines, make([]Outline, len(m.Vessels)-len(m.Outlines))...)
	for g, v := range m.Vessels {
		v.Outline(&m.Outlines[g], int32(g))
	}
	m.OrderAllIDs()
	glimpses := make([][]Glimpse, len(m.Sites))
	for number := range m.Sites {
		for _, t := range m.Sites[number].Tracks {
			glimpses[number] = append(glimpses[number], Glimpse{Vessel: t.Vessel, Share: t.Share})
		}
	}
	m.ListMembers(glimpses)
}
