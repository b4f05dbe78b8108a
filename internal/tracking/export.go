package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/naming"
	"coastpic/internal/tracking/rest"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

type heldTrack struct {
	*local.Track
	site *coast.Site
}

// compareWorth puts broadcasts first, since a moored ship's next may be minutes away, and then the newest.
func (t heldTrack) compareWorth(other heldTrack) int {
	switch broadcast := t.Report.IsBroadcast(t.site); {
	case broadcast == other.Report.IsBroadcast(other.site):
		return cmp.Compare(other.TimeMs, t.TimeMs)
	case broadcast:
		return -1
	}
	return 1
}

func (t heldTrack) export(id trackid.ID) LocalTrack {
	track := LocalTrack{
		Site: t.site.ID, Label: t.Key.Label(t.LongLabel), SinceMs: t.SinceMs, TimeMs: t.TimeMs, GapMs: t.GapMs, TenureS: min(int32(t.TenureS)+1, math.MaxInt8),
		Last: new(t.Report.Report("", t.Particulars)),
	}
	if t.Home != id && t.Home != 0 {
		track.Home = t.Home.String()
	}
	if t.RelabelledMs != 0 && !t.FormerKey.Hashed() {
		track.FormerLabel, track.RelabelledMs = t.FormerKey.Label(""), t.RelabelledMs
	}
	return track
}

func exportHabit(k *state.SiteKnowledge, number int, sites []coast.Site) Habit {
	h := Habit{Site: sites[number].ID, Doubling: k.Doubling, Clutter: k.Clutter}
	for bearing := range k.Field {
		h.Coverage = append(h.Coverage, k.Field[bearing][:]...)
	}
	for _, peer := range k.Record.Peers {
		h.Peers = append(h.Peers, PeerHabit{sites[peer.Number].ID, peer.Difference, peer.Count})
	}
	return h
}

func exportFix(f *state.Fix) Fix {
	return Fix{f.TimeMs, f.Lat, f.Lon, f.Ve, f.Vn, f.VarianceM2, f.SpeedVariance}
}

// EveryTrack asks Export for all of each vessel's.
const EveryTrack = 1 << 30

// Export returns a memory's fleet, with up to some number of tracks for each vessel. A nil memory has none.
func Export(m *Memory, sites []coast.Site, mostTracks int) *Fleet {
	if m == nil {
		return nil
	}
	fleet := &Fleet{TimeMs: m.TimeMs, Vessels: make([]Vessel, 0, len(m.Vessels)+len(m.Gone)), Lessons: m.Lessons(sites)}
	for number := range m.Knowledge.Sites {
		fleet.Habits = append(fleet.Habits, exportHabit(&m.Knowledge.Sites[number], number, sites))
	}
	fleet.IgnoredMs = map[string]int64{}
	for number := range m.Sites {
		if ignoredMs := m.Sites[number].IgnoredMs; ignoredMs != 0 {
			fleet.IgnoredMs[sites[number].ID] = ignoredMs
		}
	}
	s := &m.Knowledge.Solidity
	fleet.Hulls = HullEvidence{s.Excess, s.Ships, s.PastProof, s.Unstated, s.Long, s.Lengthwise, s.Watched, s.InLine}
	now := &state.Moment{Second: Second{Sites: sites}}
	counted, count := make([]int32, len(m.Vessels)+1), int32(0) // each place's number in the fleet, after one for none
	for i := range m.Outlines {
		if !m.Outlines[i].Vacant {
			count++
			counted[i+1] = count
		}
	}
	for i, held := range tracksByVessel(m, sites) {
		if m.Outlines[i].Vacant {
			continue
		}
		roused := *m.Vessels[i]
		if m.Outlines[i].Rested {
			rest.Rouse(&roused, &m.Outlines[i], m.TimeMs, now)
		}
		v := exportVessel(&roused)
		v.Host = counted[m.Vessels[i].Host+1]
		slices.SortStableFunc(held, heldTrack.compareWorth)
		for _, t := range held[:min(len(held), mostTracks)] {
			v.Tracks = append(v.Tracks, t.export(m.Vessels[i].ID))
		}
		fleet.Vessels = append(fleet.Vessels, v)
	}
	for i := range m.Gone {
		fleet.Vessels = append(fleet.Vessels, exportGone(&m.Gone[i], sites))
	}
	for _, g := range m.Gaps {
		if !g.Proven {
			fleet.Gaps = append(fleet.Gaps, Gap{g.ID.String(), cmp.Or(g.MMSI, g.DarkMMSI), exportFix(&g.Fix), g.BackMs, g.Absorbed})
		}
	}
	return fleet
}

func tracksByVessel(m *Memory, sites []coast.Site) [][]heldTrack {
	held := make([][]heldTrack, len(m.Vessels))
	for number := range m.Sites {
		for k := range m.Sites[number].Tracks {
			if t := &m.Sites[number].Tracks[k]; !t.Superseded {
				held[t.Vessel] = append(held[t.Vessel], heldTrack{t, &sites[number]})
			}
		}
	}
	return held
}

func exportVessel(v *state.Vessel) Vessel {
	out := Vessel{
		NamedMs: v.NamedMs, RenamedMs: v.RenamedMs, Provisional: v.Provisional, CutOff: v.BackMs == naming.NotBack,
		FoundedMs: v.FoundedMs, Existence: v.Existence, Feeds: v.Feeds, MostFeeds: v.MostFeeds, Shown: v.Shown, EverShown: v.EverShown,
		Piece: v.Piece, SpreadM2: v.ExcessM2, Falseness: v.Falseness, Elsewhere: v.Elsewhere, Last: exportFix(&v.Fix),
		Detached: v.Detached, LacksEchoes: v.LacksEchoes, ForeignOdds: v.ForeignOdds,
		MMSI: v.MMSI, Particulars: v.Particulars, HeardFromMs: v.HeardFromMs, HeardUntilMs: v.HeardUntilMs, Dark: v.Dark,
	}
	if !out.CutOff {
		out.BackMs = v.BackMs
	}
	if v.ID != 0 {
		out.ID = v.ID.String()
	}
	if v.WholeID != 0 {
		out.PartOf = v.WholeID.String()
	}
	if v.ShownAs != 0 {
		out.ShownAs = v.ShownAs.String()
	}
	for _, c := range v.MaybeWas {
		out.MaybeWas, out.Odds = append(out.MaybeWas, c.ID.String()), append(out.Odds, c.Odds)
	}
	out.Was, out.GuessedMs, out.UnsureMs, out.SplitOff = spell(v.Was[:]), v.GuessedMs, v.UnsureMs, v.SplitOff
	return out
}

func spell(ids []trackid.ID) (texts []string) {
	for _, id := range ids {
		if id != 0 {
			texts = append(texts, id.String())
		}
	}
	return texts
}

func exportGone(g *state.Gone, sites []coast.Site) Vessel {
	v := Vessel{ID: g.ID.String(), Missing: true, Absorbed: g.Absorbed, MMSI: cmp.Or(g.MMSI, g.DarkMMSI), Particulars: g.Particulars, Dark: g.MMSI == 0, Last: exportFix(&g.Fix)}
	for _, label := range g.Marks {
		v.Tracks = append(v.Tracks, LocalTrack{Site: sites[label.Site].ID, Label: label.Key.Label("")})
	}
	return v
}
