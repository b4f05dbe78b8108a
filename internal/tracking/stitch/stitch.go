package stitch

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/radix"
	"coastpic/internal/tracking/rest"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// Reports returns the sites' local tracks after the reports that they have not read yet. It gives a glance a look at each.
func Reports(before local.Sites, last, final *state.Memory, g *state.Glance, now *state.Moment) local.Sites {
	sites, batches := make(local.Sites, len(now.Sites)), scan.BySite(now.Batches, len(now.Sites))
	copy(sites, before)
	others := sync.OnceValue(func() *accounts { return accountsOf(before, last.Vessels, now) })
	departures := now.DeparturesBySite()
	parallel.Ranges(len(sites), 1, func(first, end int) {
		s := stitchers.Get().(*stitcher)
		defer s.putAway()
		s.now, s.vessels = now, last.Vessels
		for number := first; number < end; number++ {
			s.site, s.described = &sites[number], &now.Sites[number]
			s.stitch(batches[number], func(h local.Heard) bool { return h.Report.ViaAIS && others().explain(&h, number, now) })
			departSite(s.site, departures[number], now)
			if now.ClosedMs < now.TimeMs && number < len(final.Sites) && s.described.Kind == coast.AIS {
				takeUpGaps(s.site, &final.Sites[number], now)
			}
			rest.Look(g, number, s.site, now)
		}
	})
	tracksMove, hung := slices.ContainsFunc(sites, func(s local.Site) bool { return s.Motion.ManyMoved }), false
	for number := range sites {
		s := &sites[number]
		hung = hung || s.Motion.Frozen
		s.JudgeMotion(tracksMove, &now.Sites[number])
		hung = hung || s.Motion.Frozen
	}
	if markCopiesOfHung(sites, now); hung {
		parallel.Each(len(sites), 1, func(number int) { rest.Look(g, number, &sites[number], now) })
	}
	return sites
}

// takeUpGaps gives the final's gap to a live broadcast that several scans have left out. A scan that is still on its way looks
// like a gap, and would make a steady receiver seem as slow as the transponders. The final reads the scans in order.
func takeUpGaps(s *local.Site, closed *local.Site, now *state.Moment) {
	const leftOutOf = 3
	for k := 0; k < len(s.Tracks) && len(s.Read) >= leftOutOf; k++ {
		t := &s.Tracks[k]
		if t.IsSteady() || t.TimeMs <= now.ClosedMs || t.TimeMs >= s.Read[len(s.Read)-leftOutOf].TimeMs {
			continue
		}
		if at, found := closed.Find(t.KeyAt(now.ClosedMs)); found && closed.Tracks[at].IsSteady() {
			t.GapMs, t.ResumedMs = closed.Tracks[at].GapMs, closed.Tracks[at].ResumedMs
		}
	}
}

// stitcher stitches one site after another, with one scratch space.
type stitcher struct {
	now       *state.Moment
	vessels   []*state.Vessel
	site      *local.Site
	described *coast.Site

	heard     []local.Heard
	everHeard int // the most that it has held since it was put away
	order     []radix.Item
	continues []int32 // beside heard: a local track, or none
	taken     []bool  // beside the local tracks
	loose     []int32 // of heard: those that their labels do not settle
	pairs     []pair
	block     local.Block // what is left of the site's new one, or nil if it has none
	index     nearby.Index
	leftMs    map[scan.Key]int64 // when each key last left a local track; made only if it is needed
}

var stitchers = sync.Pool{New: func() any { return new(stitcher) }}

// putAway lets go of the step and of its batches.
func (s *stitcher) putAway() {
	clear(s.heard[:s.everHeard])
	s.block = nil
	s.now, s.vessels, s.site, s.described, s.leftMs, s.everHeard = nil, nil, nil, nil, nil, 0
	stitchers.Put(s)
}

// pair is a report and a local track that it might continue.
type pair struct {
	cost         float64
	heard, track int32
}

func (s *stitcher) stitch(batches []*scan.Batch, needless func(local.Heard) bool) {
	if s.described.Ignored {
		*s.site = local.Site{IgnoredMs: s.now.TimeMs}
		return
	}
	open := batches
	batches, s.site.Read = unread(open, s.site.Read, s.now.ClosedMs)
	s.heard = hear(s.heard[:0], batches, &s.order)
	s.everHeard = max(s.everHeard, len(s.heard))
	s.heard, s.leftMs = withoutOvertaken(s.heard, open, s.site.NewestMs), nil
	if slices.ContainsFunc(batches, (*scan.Batch).MayHaveViaAIS) && s.passOver(needless) && len(s.heard) == 0 {
		batches = nil // as if the scans had been empty
	}
	if len(s.heard) > local.ManyTracks {
		s.heard = newestOf(s.withoutEnded(batches[len(batches)-1].TimeMs), max(local.ManyTracks, local.MostTracksOf(s.described)))
	}
	s.site.Jitter = cmp.Or(s.site.Jitter, local.FirstJitter)
	jitter := s.followLabels()
	s.pairLoose()
	s.site.NoteSilence(batches)
	s.noteHabits(jitter)
	if len(batches) > 0 {
		s.site.NewestMs = max(s.site.NewestMs, batches[len(batches)-1].TimeMs)
	}
	if s.site.Tracks = s.weave(); len(s.heard) > 0 {
		s.judgeEchoes()
		s.site.CheckSlips()
		s.site.PoolResponses()
		s.site.Surprise.Judge()
		s.site.Probation.Note(s.site.Tracks, s.site.IsInDoubt())
	}
}

// withoutEnded drops the reports of a backlog whose labels are new, and have ended again by its newest scan.
func (s *stitcher) withoutEnded(newestMs int64) []local.Heard {
	return slices.DeleteFunc(s.heard, func(h local.Heard) bool {
		_, known := s.site.Find(h.Key)
		return !known && s.isEndedOneOff(&local.Track{Report: h.Report, TimeMs: h.Batch.TimeMs, SinceMs: h.FirstMs}, newestMs)
	})
}

func (s *stitcher) isEndedOneOff(t *local.Track, newestMs int64) bool {
	return t.SinceMs == t.TimeMs && s.site.Standing(t, s.described, newestMs) == scene.Ended
}

// followLabels drops the reports that are no news, and lets the others continue the local tracks of their labels where
// no other local track could be better. It returns the site's jitter, brought up to date.
func (s *stitcher) followLabels() float64 {
	const remembered, outlier, fewestJumps = 30, 8, 6
	old, jitter := s.site.Tracks, s.site.Jitter
	s.taken = append(s.taken[:0], make([]bool, len(old))...)
	s.continues, s.loose, s.pairs = scratch.Emptied(s.continues, len(s.heard)), s.loose[:0], s.pairs[:0]
	news, k, sum, count := s.heard[:0], 0, float64(remembered*jitter), float64(remembered)
	jumps := 0
	for i := range s.heard {
		const ahead = 6
		h := &s.heard[i]
		if i+ahead < len(s.heard) && k+2*ahead < len(old) {
			prefetch.Value(s.heard[i+ahead].Report)
			prefetch.Value(old[k+ahead].Report)
			prefetch.Value(&old[k+2*ahead])
		}
		for k < len(old) && old[k].Key < h.Key {
			k++
		}
		labelled := k < len(old) && old[k].Key == h.Key && !old[k].Superseded
		if labelled && old[k].TimeMs >= h.Batch.TimeMs {
			continue
		}
		if !labelled && s.wasRelabelled(h) {
			continue
		}
		at := int32(len(news))
		if news, s.continues = news[:at+1], append(s.continues, scene.None); int(at) != i {
			news[at] = *h
		}
		if !labelled {
			s.loose = append(s.loose, at)
			continue
		}
		distance, d := moved(&old[k], h)
		s.site.Surprise.Add(old[k].Report, h.Report, d, float64(h.Batch.TimeMs-old[k].TimeMs)/1000)
		sum, count = sum+min(distance, outlier*jitter), count+1
		// A report that is only repeated is never a neighbour's, however far its vessel should have gone. Or a hung tracker would seem to move.
		if jitter+distance <= local.LabelPrior*jitter || h.Report.IsStuckAt(old[k].Report) {
			s.continues[at], s.taken[k] = int32(k), true
			continue
		}
		s.loose = append(s.loose, at)
		switch {
		case distance <= max(local.LabelGate, local.RelabelJitters*jitter):
		case s.hasJumped(&old[k], h, d):
			jumps++
		case s.hasSwung(&old[k], h, d):
		case !s.hasTurned(&old[k], h, d):
			continue
		}
		s.pairs = append(s.pairs, pair{jitter + distance, at, int32(k)})
	}
	if s.heard = news; jumps >= max(fewestJumps, len(news)/3) {
		s.site.JumpedMs = s.now.TimeMs
	}
	return max(local.LeastJitter, min(local.MostJitter, sum/count))
}

// wasRelabelled reports whether a report is a late one of a local track that has since been given another label.
func (s *stitcher) wasRelabelled(h *local.Heard) bool {
	if h.Batch.TimeMs > s.site.NewestMs {
		return false
	}
	if s.leftMs == nil {
		s.leftMs = map[scan.Key]int64{}
		for k := range s.site.Tracks {
			if t := &s.site.Tracks[k]; t.RelabelledMs > s.now.ClosedMs {
				s.leftMs[t.FormerKey] = max(s.leftMs[t.FormerKey], t.RelabelledMs)
			}
		}
	}
	return h.Batch.TimeMs < s.leftMs[h.Key]
}

// moved returns how far a report is from where a local track was heading: as a squared distance, and as a vector.
func moved(t *local.Track, h *local.Heard) (float64, gaussian.Vector) {
	const slackM2, slackSpeed2 = 1, 0.01
	from, to := t.Report, h.Report
	seconds, scale := float64(h.Batch.TimeMs-t.TimeMs)/1000, geo.ScaleAt(to.Lat)
	d := gaussian.Vector{
		E: float64(geo.WrapLon(to.Lon-from.Lon)*scale.EastM) - float64(from.Ve*seconds), U: to.Ve - from.Ve,
		N: float64((to.Lat-from.Lat)*scale.NorthM) - float64(from.Vn*seconds), V: to.Vn - from.Vn,
	}
	cov := gaussian.Matrix(from.Cov)
	cov.Predict(seconds, local.Manoeuvres(from, false))
	cov.AddScaled(1, (*gaussian.Matrix)(&to.Cov))
	cov.AddRound(slackM2, slackSpeed2)
	cov.Load()
	distance, _ := cov.Distance(d)
	if !(distance >= 0) {
		return math.Inf(1), d
	}
	return distance, d
}

func (s *stitcher) isWithinAJump(t *local.Track, h *local.Heard, d gaussian.Vector) bool {
	return s.site.Standing(t, s.described, s.site.NewestMs) == scene.Current && t.Report.MMSI == h.Report.MMSI && d.LengthM2() < local.JumpM*local.JumpM
}

func (s *stitcher) hasJumped(t *local.Track, h *local.Heard, d gaussian.Vector) bool {
	return s.isWithinAJump(t, h, d) && state.MoveAlike(d, (*gaussian.Matrix)(&t.Report.Cov), (*gaussian.Matrix)(&h.Report.Cov))
}

// hasSwung reports whether a report may be where a swinging loop has taken its local track. That leaves its own ellipse far behind at
// each look, and if each began a new local track, none would last long enough to be believed.
func (s *stitcher) hasSwung(t *local.Track, h *local.Heard, d gaussian.Vector) bool {
	return s.site.IsSwinging() && s.isWithinAJump(t, h, d)
}

// hasTurned reports whether a broadcast is no further from its prediction than turning about since its last fix would put it.
func (s *stitcher) hasTurned(t *local.Track, h *local.Heard, d gaussian.Vector) bool {
	from, to := t.Report, h.Report
	if !to.IsBroadcast(s.described) || from.MMSI != to.MMSI {
		return false
	}
	outAndBackS := 2 * float64(h.Batch.TimeMs-t.UpdatedMs) / 1000
	return d.LengthM2() < min(outAndBackS*outAndBackS*max(from.Speed2(), to.Speed2()), local.JumpM*local.JumpM)
}

// pairLoose matches the loose reports to the local tracks that are left, cheapest first.
func (s *stitcher) pairLoose() {
	if len(s.loose) == 0 {
		return
	}
	s.index.Reset()
	var senders [1 << 10]uint64 // a bit for the end of each loose report's MMSI
	for _, at := range s.loose {
		end := uint16(s.heard[at].Report.MMSI)
		senders[end/64] |= 1 << (end % 64)
	}
	for k := range s.site.Tracks {
		t := &s.site.Tracks[k]
		if end := uint16(t.SleeperMMSI); !s.taken[k] && (!t.Asleep || senders[end/64]>>(end%64)&1 == 1) {
			point := s.now.PointOf(t.Report, t.TimeMs, s.now.TimeMs)
			s.index.Add(&point, int32(k))
		}
	}
	s.index.Sort()
	for _, at := range s.loose {
		s.offerOthers(at)
	}
	slices.SortFunc(s.pairs, func(a, b pair) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), int(a.heard-b.heard), int(a.track-b.track))
	})
	for _, p := range s.pairs {
		if s.continues[p.heard] == scene.None && !s.taken[p.track] {
			s.continues[p.heard], s.taken[p.track] = p.track, true
		}
	}
}

// offerOthers pairs a loose report with the nearby local tracks that do not have its label.
func (s *stitcher) offerOthers(at int32) {
	const mostTried, slackM = 12, 40
	h := &s.heard[at]
	report, gate, tried := h.Report, min(local.LabelGate, local.RelabelJitters*s.site.Jitter), 0
	point := s.now.PointOf(report, h.Batch.TimeMs, s.now.TimeMs)
	eastM, northM := slackM+math.Sqrt(2*gate*report.Cov[gaussian.EE]), slackM+math.Sqrt(2*gate*report.Cov[gaussian.NN])
	for k := range s.index.Within(&point, geo.ScaleAt(report.Lat), eastM, northM) {
		t := &s.site.Tracks[k]
		if tried++; tried > mostTried {
			return
		}
		if t.TimeMs >= h.Batch.TimeMs || s.described.Kind == coast.AIS && t.Report.MMSI != report.MMSI {
			continue
		}
		if report.Existence < local.SureFrom && (t.Report.Existence >= local.SureFrom || s.vessels[t.Vessel].OnClutter) && s.site.HasDropped(t, s.described) { // it may be any clutter
			continue
		}
		if distance, _ := moved(t, h); distance < gate {
			s.pairs = append(s.pairs, pair{local.LabelPrior * (s.site.Jitter + distance), at, k})
		}
	}
}

// noteHabits learns how the site reports, from the local tracks that go on.
func (s *stitcher) noteHabits(jitter float64) {
	var gapsMs, count int64
	var marks local.MarksOfScan
	for at, k := range s.continues {
		if h := &s.heard[at]; k != scene.None {
			t := &s.site.Tracks[k]
			gapsMs, count = gapsMs+h.Batch.TimeMs-max(t.TimeMs, h.PreviousMs), count+1
			if !s.site.Origin.Tracker {
				marks.Add(t, h.Report)
			}
		}
	}
	s.noteMotion()
	if count > 0 {
		s.site.GapMs, s.site.Jitter = local.UsualGap(s.site.GapMs, gapsMs/count), jitter
		s.site.Origin.Note(&marks)
	}
}

// weave returns the new local tracks: one for each report, and those without one that are still remembered.
func (s *stitcher) weave() []local.Track {
	s.dropLitter()
	old, left := s.site.Tracks, 0
	for k := range old {
		if s.taken[k] {
			continue
		}
		if old[k].Asleep && !s.now.Halved {
			left++
			continue
		}
		reported := s.vessels[old[k].Vessel].Feeds > 0
		spent := len(old) >= local.ManyTracks && s.isEndedOneOff(&old[k], s.site.NewestMs)
		if spent || forgets(s.site, &old[k], s.described, reported, s.now) {
			s.taken[k] = true
		} else {
			left++
		}
	}
	left -= s.dropUncounted(len(s.heard) + left - local.MostTracksOf(s.described))
	tracks := make([]local.Track, 0, len(s.heard)+left)
	s.block = s.blockForScan()
	k, isDeaf := 0, s.site.IsDeaf()
	keepUntil := func(key scan.Key, all bool) {
		for ; k < len(old) && (all || old[k].Key < key); k++ {
			if !s.taken[k] {
				tracks = tracks[:len(tracks)+1]
				tracks[len(tracks)-1] = old[k]
				s.keep(tracks)
			}
		}
	}
	for at := range s.heard {
		h := &s.heard[at]
		s.prefetchAfter(at)
		keepUntil(h.Key, false)
		tracks = tracks[:len(tracks)+1]
		s.moveOn(&tracks[len(tracks)-1], h, s.continues[at], isDeaf)
	}
	keepUntil(0, true)
	return tracks
}

// blockForScan returns room for the histories of the local tracks that go on. A scan that has only some of them gets nil.
func (s *stitcher) blockForScan() local.Block {
	if 4*len(s.heard) <= 3*len(s.site.Tracks) {
		return nil
	}
	count := 0
	for _, k := range s.continues {
		if k != scene.None {
			count++
		}
	}
	return make(local.Block, count)
}

// forgets reports whether a local track is of no more use. If others still report its vessel, that needs no reviving.
func forgets(s *local.Site, t *local.Track, described *coast.Site, others bool, now *state.Moment) bool {
	if now.Halved && !now.Reaches(&t.Report.State) {
		return true // it would cost this half as much as the other until it lapsed
	}
	endedMs := s.EndMs(t, described)
	if t.Superseded {
		endedMs = t.TimeMs
	}
	if others {
		return now.HeardMs(s.NewestMs) > endedMs+scan.CoastMs
	}
	return s.NewestMs > endedMs+scan.CoastMs || now.TimeMs > endedMs+scan.DormantMs
}

// moveOn sets a local track to the one that a report continues, moved on to that; or to a new one, if it continues none.
func (s *stitcher) moveOn(t *local.Track, h *local.Heard, from int32, isDeaf bool) {
	if from == scene.None {
		*t = local.NewTrack(h.Key, h.FirstMs, local.SeedOf(s.described, h), s.site.Motion.Idleness())
	} else {
		*t = s.site.Tracks[from]
		t.CarryOver()
		t.Asleep = false
		noteMove(&t.Vitality, !h.Report.LiesAt(t.Report), &s.site.Motion, s.now)
		t.Stirred = t.Stirred || saysMore(t, h, s.vessels[t.Vessel])
		s.block.Own(t)
		t.Plain = false
	}
	t.Take(h, s.described, isDeaf)
	if s.site.Origin.Tracker && s.site.Motion.HasMoved && t.HasGoneStale() {
		t.StaleUntilMs = t.TimeMs
	}
	if t.Vessel == scene.None && t.Report.IsBroadcast(s.described) {
		if former, found := s.site.Find(h.Key); found {
			t.LeapFrom(s.site.Tracks[former])
		}
	}
}

// leaveBlock moves a history that stands still out of a block that the scan replaces, since it would keep that alive.
func (s *stitcher) leaveBlock(t *local.Track) {
	if t.Storage == local.InBlock && s.block != nil {
		t.History, t.Storage = new(*t.History), local.JustMoved
	}
}

// prefetchAfter asks memory for the history that a report a little after one will go into.
func (s *stitcher) prefetchAfter(at int) {
	if ahead := at + 4; ahead < len(s.heard) && s.continues[ahead] != scene.None {
		prefetch.Value(s.site.Tracks[s.continues[ahead]].History)
	}
}

// keep tends the last of some local tracks, which has no new report.
func (s *stitcher) keep(tracks []local.Track) {
	const usualGapMs = 1000 // a local track that goes longer without a report would keep a closed or folded batch alive
	last := len(tracks) - 1
	t := &tracks[last]
	t.CarryOver()
	s.leaveBlock(t)
	t.Superseded = t.Superseded || last > 0 && tracks[last-1].Key == t.Key
	if !t.Detached && t.TimeMs < max(s.now.OverMs(), s.now.TimeMs-usualGapMs)-usualGapMs {
		t.Report, t.Detached, t.LongLabel = new(*t.Report), true, strings.Clone(t.LongLabel)
	}
}
