package state

import (
	"bytes"
	"errors"
	"io"
	"reflect"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/view"
)

// MarshalBinary returns the memory as bytes, which only the same rules can read.
func (m *Memory) MarshalBinary() ([]byte, error) {
	trackBytes := reflect.TypeFor[local.Track]().Size() + reflect.TypeFor[local.History]().Size()
	usualBytes := m.Sites.TrackCount()*int(trackBytes) + len(m.Vessels)*int(reflect.TypeFor[Vessel]().Size())
	b := bytes.NewBuffer(make([]byte, 0, usualBytes))
	err := m.Save(b)
	return b.Bytes(), err
}

// Save writes what MarshalBinary returns, and holds only a little of it at a time.
func (m *Memory) Save(to io.Writer) error {
	c := codec.NewWriter(to)
	m.code(&c)
	m.codePortraits(&c)
	return c.Finish()
}

// UnmarshalBinary undoes MarshalBinary.
func (m *Memory) UnmarshalBinary(data []byte) error {
	rest, err := m.Load(data)
	if len(rest) > 0 {
		return errDamaged
	}
	return err
}

// Load reads the memory with which some bytes begin.
func (m *Memory) Load(data []byte) (rest []byte, _ error) {
	c := codec.Codec{Data: data, Reading: true}
	*m = Memory{}
	m.code(&c)
	if c.Damaged || !m.isSound() {
		return nil, errDamaged
	}
	m.Knowledge.CompareSites()
	m.Restore()
	if m.codePortraits(&c); c.Damaged {
		return nil, errDamaged
	}
	return c.Data, nil
}

var errDamaged = errors.New("the tracker's memory is damaged")

// isSound reports whether every place that the memory names exists.
func (m *Memory) isSound() bool {
	within := func(place, least int32) bool { return least <= place && int(place) < len(m.Vessels) }
	sound := len(m.Knowledge.Sites) <= len(m.Sites) && len(m.Outlines) == len(m.Vessels)
	for k := range m.Vessels {
		sound = sound && within(m.Vessels[k].Parent, scene.None) && within(m.Vessels[k].Host, scene.None) && within(m.Vessels[k].Twin, scene.None)
		sound = sound && within(m.Vessels[k].Echo, scene.None) && within(m.Vessels[k].Likeliest, scene.None) && within(m.Vessels[k].Parting.From, scene.None)
	}
	for number := range m.Sites {
		for k := range m.Sites[number].Tracks {
			sound = sound && within(m.Sites[number].Tracks[k].Vessel, 0) && within(m.Sites[number].Tracks[k].HeldOn, scene.None)
		}
	}
	for number := range m.Knowledge.Sites {
		for _, peer := range m.Knowledge.Sites[number].Record.Peers {
			sound = sound && uint(peer.Number) < uint(len(m.Knowledge.Sites))
		}
	}
	return sound
}

// Each code method both writes and reads, so that the two cannot disagree.

func (m *Memory) code(c *codec.Codec) {
	codec.Integers(c, &m.TimeMs, &m.Knowledge.TimeMs, &m.Knowledge.Seconds)
	c.Floats(&m.Knowledge.Solidity.Excess, &m.Knowledge.Solidity.Ships, &m.Knowledge.Solidity.Unstated, &m.Knowledge.Solidity.Long)
	c.Floats(&m.Knowledge.Solidity.Watched, &m.Knowledge.Solidity.InLine, &m.Knowledge.Solidity.Lengthwise, &m.Knowledge.Solidity.PastProof)
	codec.List(c, &m.Sites, func(s *local.Site) { s.Code(c) })
	ahead := 2
	codec.List(c, &m.Vessels, func(v **Vessel) {
		if ahead++; ahead < len(m.Vessels) {
			prefetch.Value(m.Vessels[ahead])
		}
		if c.Reading {
			*v = new(Vessel)
		}
		(*v).Code(c)
	})
	codec.List(c, &m.Outlines, func(o *Outline) { o.code(c) })
	codec.Integers(c, &m.MostVessels)
	codec.List(c, &m.Handings, func(h *Handing) { h.code(c) })
	codec.List(c, &m.Gone, func(g *Gone) { g.code(c) })
	codec.List(c, &m.Gaps, func(g *Gap) { g.code(c) })
	codec.List(c, &m.Distrusted, func(d *Distrust) { d.code(c) })
	codec.List(c, &m.Knowledge.Sites, func(k *SiteKnowledge) { k.code(c) })
}

// Code writes or reads a vessel.
func (v *Vessel) Code(c *codec.Codec) {
	v.Naming.code(c)
	v.Lineage.code(c)
	c.Flags(&v.PasserBy, &v.OnClutter, &v.Guessed)
	codec.Integers(c, &v.MetMs)
	codec.Integers(c, &v.WholeID)
	codec.Integers(c, &v.NamedMs, &v.RenamedMs, &v.BackMs, &v.HeardFromMs, &v.HeardUntilMs, &v.FoundedMs, &v.FirmMs)
	codec.Integers(c, &v.Parent, &v.Host, &v.UnseenS, &v.QuarrelS, &v.Twin, &v.KeptS, &v.Firmness, &v.Echo, &v.StrayS, &v.Likeliest)
	c.Floats(&v.Falseness, &v.Elsewhere.EE, &v.Elsewhere.EN, &v.Elsewhere.NN, &v.MeanVe, &v.MeanVn, &v.Precision, &v.Sightings)
	codec.Integers(c, &v.MMSI, &v.BondMMSI, &v.RestedMMSI)
	codec.Integers(c, &v.Status.Value)
	codec.Integers(c, &v.StatusFrom)
	c.Particulars(&v.Particulars)
	c.Flags(&v.Provisional, &v.Heading.Given, &v.Status.Given, &v.Dark, &v.Conflict, &v.Shown, &v.EverShown, &v.Attested, &v.Ambiguous)
	c.Floats(&v.Heading.Value, &v.Existence, &v.LeftOver, &v.MostFeeds, &v.Feeds, &v.Silence, &v.MostSilence, &v.Confusion.EE, &v.Confusion.EN, &v.Confusion.NN)
	c.Floats(&v.Hull.LengthM, &v.Hull.BeamM, &v.Hull.East, &v.Hull.North, &v.Hull.Doubt, &v.ExcessM2, &v.OpenedM2, &v.AsPiece.OwnOdds, &v.AsEnd.OwnOdds)
	c.Floats(&v.Scatter.EE, &v.Scatter.EN, &v.Scatter.NN, &v.PartOf.EE, &v.PartOf.EN, &v.PartOf.NN, &v.EndOf.EE, &v.EndOf.EN, &v.EndOf.NN)
	c.Floats(&v.Lengthwise, &v.ScatterRatio, &v.Compared, &v.ForeignOdds, &v.ToCentre.E, &v.ToCentre.N, &v.AsPart.EE, &v.AsPart.EN, &v.AsPart.NN)
	c.Floats(&v.EchoesM[0], &v.EchoesM[1], &v.Misplaced.EE, &v.Misplaced.EN, &v.Misplaced.NN, &v.Turned.EE, &v.Turned.EN, &v.Turned.NN)
	c.Flags(&v.Stated, &v.Piece, &v.Crowded, &v.Gauged, &v.LacksEchoes, &v.Detached, &v.Overdue)
	codec.Integers(c, &v.GraceS, &v.CheckedS, &v.AsPiece.WeighedS, &v.AsEnd.WeighedS, &v.DisownedS)
	c.Floats(&v.Latest.Ve, &v.Latest.Vn, &v.Latest.Variance)
	c.SmallFloats(&v.Leg.Ve, &v.Leg.Vn, &v.Leg.SpanS)
	codec.Integers(c, &v.Latest.FromMs, &v.SeenMs, &v.ProvenMs, &v.SurelyMs)
	v.Leap.Code(c)
	v.Told.code(c)
	v.Fix.code(c)
	v.Parting.code(c)
	v.Opening.code(c)
}

func (k *SiteKnowledge) code(c *codec.Codec) {
	if c.Reading {
		k.Field = new(view.Field)
	}
	c.Plain(reflect.ValueOf(k.Field).Elem())
	c.Floats(&k.Doubling, &k.Clutter, &k.Lead.Count, &k.Lead.Cosines, &k.Lead.Lately)
	codec.Integers(c, &k.Survival.OpenedMs)
	c.Floats(&k.Survival.LastedS, &k.Survival.EndedS, &k.Survival.PendingS)
	c.Plain(reflect.ValueOf(&k.Record).Elem())
	c.Plain(reflect.ValueOf(&k.Alignment).Elem())
}
