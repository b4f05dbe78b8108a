package tracking

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
)

const usualLabelBytes = 4

// shown fuses the vessels that this region shows.
func (s *step) shown() []api.Track {
	var groups []int32
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.dead && v.Shown {
			groups = append(groups, int32(g))
		}
	}
	s.sortByID(groups)
	tracks := make([]api.Track, len(groups))
	room := func(g int32) int { return len(s.scene.Groups[g].Members) + len(s.vessels[g].disowned) }
	parallel.Ranges(len(groups), 128, func(first, end int) {
		// Go clears what it allocates. A little at a time, that is still in the cache when it is filled.
		count := 0
		for _, g := range groups[first:end] {
			count += room(g)
		}
		store := make([]api.Source, count)
		var p painter
		p.letters.Grow(usualLabelBytes * count)
		for k := first; k < end; k++ {
			tracks[k].Sources, store = store[:0:room(groups[k])], store[room(groups[k]):]
			p.draw(s, groups[k], &tracks[k])
		}
	})
	s.flagConflicts(tracks, groups)
	return tracks
}

// sortByID sorts groups by their ids, and then by number. Both fit in one word, which sorts fastest.
func (s *step) sortByID(groups []int32) {
	const groupBits = 64 - 5*idLetters
	words := make([]uint64, len(groups))
	for k, g := range groups {
		words[k] = uint64(s.vessels[g].ID)<<groupBits | uint64(g)
	}
	slices.Sort(words)
	for k, word := range words {
		groups[k] = int32(word & (1<<groupBits - 1))
	}
}

// painter fuses one vessel after another, with one scratch space.
type painter struct {
	letters   strings.Builder // of the labels, which lie together for whoever encodes them
	weigher   fuse.Weigher
	estimates []fuse.Estimate
	fused     []fusedSource // beside estimates
}

type fusedSource struct{ source, site, listed int32 }

func (p *painter) draw(s *step, g int32, track *api.Track) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	track.ID, track.Existence, track.Flags = v.ID.String(), v.existence, api.Dark
	for _, id := range v.Was {
		if id != v.ID { // a vessel can get a former id back
			track.Was = append(track.Was, id.String())
		}
	}
	if v.coasting {
		track.Flags |= api.Coasting
	}
	p.list(s, g, track)

	p.appraise(&s.scene)
	weights, _ := p.weigher.Weights(p.estimates)
	doubtful := 0.0
	for k, f := range p.fused {
		track.Sources[f.listed].Weight = weights[k]
		if s.sources[f.source].Doubtful {
			doubtful += weights[k]
		}
	}
	if doubtful > 0.5 {
		track.Flags |= api.Ambiguous
	}
	mean, cov := fuse.Intersect(p.estimates, weights)
	widen(&cov, fuse.Disagreement(p.estimates, weights, &mean))

	if v.doubtM2 > 0 {
		track.Flags |= api.Disputed
		cov.AddRound(v.doubtM2, 0)
	}

	point := group.Point
	point.Move(mean, group.Scale)
	track.State = api.State{Lat: max(-90, min(90, point.Lat)), Lon: geo.WrapLon(point.Lon + s.meridian), Ve: point.Ve, Vn: point.Vn, Cov: cov}
	dropNegativeZeros(&track.State)
}

// list fills in a track's sources and what they say of its identity, and collects those to be fused.
func (p *painter) list(s *step, g int32, track *api.Track) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	p.estimates, p.fused = p.estimates[:0], p.fused[:0]
	// Where only strays are left, the labels that they strayed from have ended, and they stand in.
	onlyStrays := !slices.ContainsFunc(group.Members, func(i int32) bool { return s.counts(v, i) && !s.sources[i].Stray })
	members := group.Members
	if len(v.disowned) > 0 {
		members = slices.Concat(members, v.disowned)
	}
	for k, i := range members {
		if !s.counts(v, i) {
			continue
		}
		source := s.sources[i]
		if k < len(group.Members) && (!source.Stray || onlyStrays) {
			p.estimates = append(p.estimates, fuse.Estimate{})
			estimate := &p.estimates[len(p.estimates)-1]
			estimate.Mean, estimate.Info = source.From(&group.Point, group.Scale), &source.Info
			p.fused = append(p.fused, fusedSource{i, source.Site, int32(len(track.Sources))})
		} else if source.Current || k >= len(group.Members) {
			track.Flags |= api.Disputed
		}
		track.Sources = track.Sources[:len(track.Sources)+1]
		p.describe(s, source, &track.Sources[len(track.Sources)-1])
		if source.Broadcast || source.MMSI != 0 {
			track.Flags &^= api.Dark
		}
		if source.MMSI != 0 && (source.MMSI == group.MMSI || group.MMSI == 0 && track.MMSI == 0) {
			track.MMSI = source.MMSI
			if track.Particulars == nil && source.described {
				track.Particulars = s.labelOf(source).Particulars
			}
		}
	}
}

func (p *painter) describe(s *step, source *source, to *api.Source) {
	to.Site, to.TimeMs, to.Inflation, to.ShiftM = s.site(source.Site).ID, source.timeMs, source.inflation, source.shiftM
	if source.key.hashed() {
		to.Label = s.labelOf(source).LongLabel
	} else {
		to.Label = source.key.spell(&p.letters)
	}
}

// appraise sets each estimate's worth.
func (p *painter) appraise(scene *associate.Scene) {
	const compared = 64
	for k, f := range p.fused {
		source := scene.Sources[f.source]
		likeness, copies := scene.Likeness(source.Site), float32(0)
		for _, other := range p.fused[:min(len(p.fused), compared)] {
			copies += likeness[other.site]
		}
		p.estimates[k].Worth = 1 / max(1, float64(copies))
	}
}

// widen inflates a fused covariance whose sources disagree more than honest ones do on average, and
// leaves a little room above the floor for rounding.
func widen(cov *gaussian.Matrix, disagreement float64) {
	const honest, rounding = 4, 1.0002
	cov.Scale(max(rounding, disagreement/honest))
}

// dropNegativeZeros makes the bytes independent of the sign of a zero, which a checkpoint does not keep.
func dropNegativeZeros(state *api.State) {
	for _, x := range []*float64{&state.Lat, &state.Lon, &state.Ve, &state.Vn} {
		if *x == 0 {
			*x = 0
		}
	}
	for i, x := range state.Cov {
		if x == 0 {
			state.Cov[i] = 0
		}
	}
}
