package state

import (
	"coastpic/api"
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
)

// Portrait is the track of a still ship that sleeps, which the pictures carry on until it is drawn anew. It never changes, and its memory
// stores it, since it rests on what was then known of the sites.
type Portrait struct {
	TimeMs int64
	Site   int32
	Noise  gaussian.Acceleration // by which its covariance grows
	// BoundMps is the most that its bound grows in a second.
	BoundMps float64
	Track    api.Track
}

// code leaves out the lists of ids, since no vessel that has any sleeps.
func (p *Portrait) code(c *codec.Codec, nowMs int64) {
	t := &p.Track
	c.Times(nowMs, &p.TimeMs, &t.SeenMs)
	codec.Integers(c, &p.Site)
	c.Floats(&p.Noise.EE, &p.Noise.EN, &p.Noise.NN, &p.BoundMps)
	c.Text(&t.ID)
	c.Floats(&t.Lat, &t.Lon, &t.Ve, &t.Vn, &t.Existence, &t.HeadingDeg.Value, &t.Extent[0], &t.Extent[1], &t.Extent[2], &t.BoundM)
	for k := range t.Cov {
		c.Floats(&t.Cov[k])
	}
	codec.Integers(c, &t.MMSI)
	codec.Integers(c, &t.Status.Value)
	codec.Integers(c, &t.Flags)
	codec.Integers(c, &t.Witnesses)
	c.Flags(&t.HeadingDeg.Given, &t.Status.Given)
	c.Particulars(&t.Particulars)
	codec.List(c, &t.Sources, func(s *api.Source) {
		c.Text(&s.Site)
		c.Text(&s.Label)
		c.Times(nowMs, &s.TimeMs)
		c.Floats(&s.Weight, &s.Inflation, &s.ShiftM[0], &s.ShiftM[1])
	})
}

// codePortraits follows the rest of a memory, since it goes by the order of ids.
func (m *Memory) codePortraits(c *codec.Codec) {
	for k := range m.ByID {
		p := &m.ByID[k]
		present := p.Portrait != nil
		codec.Integers(c, &p.KeepsS)
		if c.Flags(&present); !present {
			continue
		}
		if c.Reading {
			p.Portrait = new(Portrait)
		}
		p.Portrait.code(c, m.TimeMs)
		c.Damaged = c.Damaged || uint(p.Portrait.Site) >= uint(len(m.Sites))
		c.FlushIfFull()
	}
}
