package draw

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/learn"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/radix"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// So many vessels are listed and drawn at a time.
const drawnAtOnce = 256

// Tracks fuses the step's own second: revision 0, or the final. The tracks are in order of id.
func (s *Step) Tracks() []api.Track {
	tracks, then := make([]api.Track, len(s.shown)), s.at(s.now.TimeMs)
	order := s.bySite(s.carryPortraits(tracks))
	parallel.Ranges(len(order), drawnAtOnce, func(first, end int) {
		// Go clears what it allocates. A little at a time, that is still in the cache when it is filled.
		p := borrowFuser(then)
		defer p.putAway()
		p.sources = make([]api.Source, 0, p.listAll(s.shown, order[first:end]))
		for k, l := range p.each() {
			track := &tracks[order[first+k]]
			prefetch.Value(track)
			p.paint(track, l)
		}
	})
	if !slices.ContainsFunc(order, func(k int32) bool { return tracks[k].ID == "" }) {
		return tracks
	}
	return slices.DeleteFunc(tracks, func(t api.Track) bool { return t.ID == "" })
}

// bySite orders the places of some vessels that are shown by their first local tracks. Those that follow each other
// then have much the same sites, whose figures stay in the cache, and whose branches the processor foresees.
func (s *Step) bySite(places []int32) []int32 {
	order := make([]int32, len(places))
	firstTrack := func(k int) uint64 {
		for _, m := range s.memory.MembersOf(s.shown[places[k]].Place) {
			return uint64(m.Site)<<24 + uint64(m.At)
		}
		return 0
	}
	for rank, item := range radix.Order(len(order), firstTrack) {
		order[rank] = places[item.Place]
	}
	return order
}

// Redraw fuses one of the ten seconds before the step's, from the vessels as this step left them and the reports that it had up to
// that second. It yields the tracks that then lie within an area, in order of id. Each, with its list of sources, lasts only until the next.
func (s *Step) Redraw(timeMs int64, area Area) iter.Seq[*api.Track] {
	return func(yield func(*api.Track) bool) {
		p := borrowFuser(s.at(timeMs))
		defer p.putAway()
		var track api.Track
		for near := range slices.Chunk(s.partIn(area).near, drawnAtOnce) {
			p.listAll(s.shown, near)
			for _, l := range p.each() {
				track, p.sources = api.Track{}, p.sources[:0]
				p.paint(&track, l)
				at := coast.Bounds{West: track.Lon, South: track.Lat, East: track.Lon, North: track.Lat}
				if track.ID != "" && area.Overlaps(at) && !yield(&track) {
					return
				}
			}
		}
	}
}

// fuser fuses one vessel after another, with one scratch space.
type fuser struct {
	*instant

	sources []api.Source    // of all its tracks, end to end
	letters strings.Builder // of their labels, which lie together for whoever encodes them

	listings    []listing
	drafts      [3]draft  // of this vessel and the next two
	draft                 // the one at hand
	unblendedM2 float64   // see leastUnblendedM2; 0 until it is needed
	witnesses   []witness // of this vessel; empty until they are needed
	estimates   []fuse.Estimate
	fusion      fuse.Fuser
	sightings   []integrity.Sighting
	judge       integrity.Judge
}

// draft is what a vessel is drawn from.
type draft struct {
	inputs   []input
	copies   []local.Track  // in an earlier second, these hold the inputs' local tracks
	standing scene.Standing // the best among its own
}

// fusers keeps their scratch spaces from being garbage after each few vessels.
var fusers = sync.Pool{New: func() any { return new(fuser) }}

func borrowFuser(then *instant) *fuser {
	p := fusers.Get().(*fuser)
	p.instant = then
	return p
}

// putAway lets go of the step, and of what has been drawn.
func (f *fuser) putAway() {
	for _, d := range f.drafts {
		clear(d.inputs[:cap(d.inputs)])
		clear(d.copies[:cap(d.copies)])
	}
	clear(f.listings)
	f.instant, f.sources, f.letters = nil, nil, strings.Builder{}
	fusers.Put(f)
}

// input is one of a vessel's local tracks, as it was at the time that is drawn.
type input struct {
	*local.Track // the memory's own, or in an earlier second a copy that has been set back
	state.Member
	batch     *scan.Batch // of its report, unless that is the local track's own
	standing  scene.Standing
	broadcast bool
	bareFix   bool // it is a broadcast that no filter has been at, as one in a loop has
	spare     bool // see spares.go
	fused     int  // its place among the estimates, or none
	estimate  predict.Estimate
	vagueM2   float64 // the estimate's variance of position, before fusion widened it
	info      gaussian.Matrix
	lagM2     float64 // by its own past, and its site's
}

// policyFor returns how a vessel's sources are fused. journal/averaging.md has the figures.
func (f *fuser) policyFor(v *state.Vessel) fuse.Policy {
	// A fix is worth more than an echo of the same sigma, and the echoes of a hull share much of their error.
	const dark, darkWithFew, broadcasting, offForHulls = 0.64, 0.3, 0.5, 0.25
	// From so many feeds, no bearing has most of the weight, and to cap them together would only cost area.
	const anchoredFeeds = 5
	const forSteadying = 0.1 // which gains more for the same area
	policy := fuse.Policy{Averaging: broadcasting, LongSteps: 2, ShortSteps: 1, Anchors: v.Feeds < anchoredFeeds}
	switch {
	case v.Dark && v.Feeds >= state.JudgedFromFeeds:
		policy.Averaging = dark - float64(forSteadying*f.steadiness(v))
	case v.Dark: // its echoes are few, or err much alike
		policy.Averaging = darkWithFew
	}
	policy.Averaging *= 1 - float64(offForHulls*f.now.Hulls.Assumed)
	// The sharpest source may be of a neighbour, or be the member of a loop that happens to be doubted least. It must not then decide alone.
	switch {
	case v.Dark && !f.isAnyClearOfLoops(): // what its members differ by shows a part of their lag
		policy.LongSteps, policy.ShortSteps, policy.Averaging = 0, 0, 1
	case v.Ambiguous && v.Dark: // their average may lie between two vessels
		policy.LongSteps, policy.ShortSteps, policy.Averaging = 0, 0, 0
	case v.Ambiguous, v.Dark && f.now.Hulls.Suspected > 0:
		policy.LongSteps, policy.ShortSteps = 0, 2
	}
	return policy
}

func (f *fuser) isAnyClearOfLoops() bool {
	return scratch.HasAny(f.inputs, func(in *input) bool { return in.fused != scene.None && !f.traits[in.Site].MayLoop })
}

// listAll sets the listings to some vessels, which are given by their places in a list. It returns how many members they have.
func (f *fuser) listAll(all []state.Placing, places []int32) (members int) {
	f.listings = slices.Grow(f.listings[:0], len(places))[:len(places)]
	for k, at := range places {
		f.setListing(&f.listings[k], all[at])
		members += len(f.listings[k].members)
	}
	return members
}

// each yields each of the listings, with the draft set to its own. Meanwhile the later ones' data are on their way from memory,
// each as soon as its address is known and it is sure to be needed: members, local tracks, reports, and the histories of those that are fused.
func (f *fuser) each() iter.Seq2[int, *listing] {
	return func(yield func(int, *listing) bool) {
		all := f.listings
		exists := func(k int) bool { return 0 <= k && k < len(all) }
		for k := -4; k < len(all); k++ {
			if exists(k + 4) {
				prefetch.Slice(all[k+4].members)
			}
			if exists(k + 3) {
				for _, m := range all[k+3].members {
					prefetch.Value(f.memory.Track(m))
				}
			}
			if exists(k + 2) {
				prefetch.Value(all[k+2].vessel)
				f.recall(&f.drafts[(k+2)%len(f.drafts)], &all[k+2])
			}
			if exists(k + 1) {
				f.choose(&f.drafts[(k+1)%len(f.drafts)], all[k+1].vessel)
			}
			if exists(k) {
				if f.draft = f.drafts[k%len(f.drafts)]; !yield(k, &all[k]) {
					return
				}
			}
		}
	}
}

// choose keeps those of a draft's inputs that count, and marks the spares.
func (f *fuser) choose(d *draft, v *state.Vessel) {
	f.draft = *d
	f.standing = f.sift()
	f.findSpares(v)
	f.spareMoving()
	*d = f.draft
	for k := range d.inputs {
		in := &d.inputs[k]
		maySightSpare := !in.HasOutlastedShadows() // since young tracks are no witnesses
		if !in.spare || in.broadcast || f.traits[in.Site].Corrected || maySightSpare {
			in.PrefetchFindings()
		}
		if !in.spare && in.broadcast {
			prefetch.Value(in.Particulars)
		}
	}
}

func (f *fuser) paint(track *api.Track, l *listing) {
	if len(f.inputs) == 0 {
		return
	}
	origin, scale := f.expected(l, f.timeMs)
	track.Sources = f.list(l.vessel, &origin)
	policy := f.policyFor(l.vessel)
	mean, cov, weights := f.fusion.Fuse(f.estimates, policy)
	if f.timeMs != f.now.TimeMs && f.setAsideFar() {
		f.sources = f.sources[:len(f.sources)-len(track.Sources)]
		track.Sources = f.list(l.vessel, &origin)
		mean, cov, weights = f.fusion.Fuse(f.estimates, policy)
		if mean.LengthM2() > redrawnWithinM*redrawnWithinM { // it has no nearer report, and a far one may be of what had its label before
			cov.AddPosition(gaussian.Outer(mean.E, mean.N))
		}
	}
	f.steady(&mean, &cov, &origin, l.vessel)
	mean = mean.Plus(1, l.vessel.ToCentre)
	origin.Move(mean, scale)
	verdict := f.verdictAt(l.vessel, &origin, mean)
	extent, atWorst := f.addMargins(&cov, l.vessel, mean, weights)
	cov.AddPosition(f.wayToSlowFix(l.vessel, &origin))
	track.Ve, track.Vn, track.Cov = origin.Ve, origin.Vn, cov
	track.Lat, track.Lon = f.now.Place(&origin)
	shorten(&track.State)
	track.Extent = [3]float64{portable.Rounded(extent.EE, 1e6), portable.Rounded(extent.EN, 1e6), portable.Rounded(extent.NN, 1e6)}

	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None {
			track.Sources[k].Weight, track.SeenMs = weights[in.fused], max(track.SeenMs, in.SeenMs())
		} else if in.spare {
			track.SeenMs = max(track.SeenMs, in.SeenMs())
		}
	}
	if l.vessel.SeenMs <= f.timeMs {
		track.SeenMs = max(track.SeenMs, l.vessel.SeenMs)
	}
	if l.vessel.OnClutter {
		track.SeenMs = min(track.SeenMs, l.vessel.SeenMs)
	}
	track.SeenMs = min(track.SeenMs, f.lastProofMs(l))
	describeVessel(l.vessel, track)
	track.HeadingDeg = f.headingOf(l)
	track.Existence = min(track.Existence, f.mostExistence(l.vessel))
	describeNaming(&l.vessel.Naming, track, l.linked)
	track.Flags |= flagIf(api.Ambiguous, l.vessel.Ambiguous) | flagIf(api.Coasting, f.standing != scene.Current)
	track.Flags |= flagIf(api.Unchecked, verdict.Unchecked) | flagIf(api.Unconfirmed, f.isDrawnWithoutEchoes(l.vessel))
	// The audit finds faults that the witnesses do not, so the bound holds the covariance too.
	track.Witnesses, track.BoundM = verdict.Witnesses, math.Ceil(max(verdict.BoundM, f.toClaimedPlaceM(l.vessel, &origin), integrity.Radius(0, 0, cov.Position().Plus(1, atWorst))))
	f.keepFinite(track)
}

// addMargins adds to a fused covariance what its sources do not allow for. It returns the part of the whole that is extent,
// and a further spread that only the bound allows for.
func (f *fuser) addMargins(cov *gaussian.Matrix, v *state.Vessel, mean gaussian.Vector, weights []float64) (extent, atWorst gaussian.Plane) {
	echoes, sensors := f.weightOfEchoes(weights), f.weightOfSensors(weights)
	extent = f.fusion.Extent(cov)
	noise := *cov
	noise.AddPosition(gaussian.Plane{}.Plus(-1, extent))
	extent = extent.Plus(1, widenForUnmeasuredHull(f.now, cov, v, echoes))
	cov.AddPosition(f.wayToFix(v, mean).Plus(1, f.wayCrept()))
	cov.AddPosition(doubt.OtherPlaces(v).Plus(1, v.AsPart).Plus(offHull, v.Turned).Plus(1, f.doubtAfterSilence(v, weights)))
	atWorst = f.widenForLosing(cov, v, weights, echoes, sensors).Plus(echoes, v.Hull.Echo().Plus(1, f.endOn(v, cov.Speed()))) // every site may see the same end
	cov.AddScaled(sensors*marginForTails(f.now, v), &noise)
	return extent, atWorst
}

// weightOfEchoes returns the share of the weights that is not on broadcasts, or on copies of them.
func (f *fuser) weightOfEchoes(weights []float64) (share float64) {
	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None && !in.broadcast && !in.RepeatsBroadcast() {
			share += weights[in.fused]
		}
	}
	return min(1, share)
}

// setAsideFar takes the weight from the reports that lie far from where a redrawn vessel is expected, and reports whether
// there are any. A local track that is sound now may not have been then.
func (f *fuser) setAsideFar() (found bool) {
	isFar := func(e fuse.Estimate) bool { return e.Mean.LengthM2() > redrawnWithinM*redrawnWithinM }
	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None && isFar(f.estimates[in.fused]) {
			in.Astray, found = true, true
		}
	}
	for k := 0; k < len(f.inputs) && found; k++ {
		f.inputs[k].spare = false
	}
	return found
}

// recall sets a draft's inputs to a vessel's local tracks as they were at the fuser's time.
func (f *fuser) recall(d *draft, l *listing) {
	inputs, count := slices.Grow(d.inputs[:0], 2*len(l.members))[:2*len(l.members)], 0
	if f.timeMs != f.now.TimeMs {
		d.copies = slices.Grow(d.copies[:0], len(inputs))[:len(inputs)]
		for k := range inputs {
			inputs[k].Track = &d.copies[k]
		}
	}
	for _, m := range l.members {
		if in := &inputs[count]; f.setBack(in, m) {
			count++
			prefetch.Value(in.Report)
		}
		if f.timeMs < f.now.TimeMs && f.adopt(&inputs[count], m) {
			count++
		}
	}
	d.inputs = inputs[:count]
}

// dropInputs is slices.DeleteFunc, which would copy every input to ask about it.
func (f *fuser) dropInputs(drops func(*input) bool) {
	kept := 0
	for k := range f.inputs {
		if drops(&f.inputs[k]) {
			continue
		}
		if kept != k {
			to, from := &f.inputs[kept], &f.inputs[k]
			to.Track, to.Member, to.batch, to.standing, to.broadcast, to.spare = from.Track, from.Member, from.batch, from.standing, from.broadcast, from.spare
		}
		kept++
	}
	f.inputs = f.inputs[:kept]
}

// sift keeps the inputs that count, and returns the best standing among the vessel's own. If all of those have ended, it
// coasts on the ones that counted at its last report. Guests count only if it has something of its own.
func (f *fuser) sift() scene.Standing {
	best, worst, newestMs := scene.Ended, scene.Current, int64(0)
	f.dropInputs(func(in *input) bool {
		site := &f.memory.Sites[in.Site]
		return in.IsStale() || in.TimeMs <= site.Motion.FrozenUntilMs && site.Freezes(in.Track)
	})
	if len(f.inputs) > 0 && f.inputs[0].Guest {
		f.inputs = f.inputs[:0]
	}
	for k := range f.inputs {
		in := &f.inputs[k]
		if in.batch != nil {
			in.Particulars = in.batch.ParticularsOf(in.Report)
		}
		site, described := &f.memory.Sites[in.Site], &f.now.Sites[in.Site]
		in.standing, in.broadcast = site.Standing(in.Track, described, f.heardMs[in.Site]), in.Report.IsBroadcast(described)
		in.spare = false
		if worst = max(worst, in.standing); !in.Guest {
			best, newestMs = min(best, in.standing), max(newestMs, in.TimeMs)
		}
	}
	if worst == scene.Ended {
		f.dropInputs(func(in *input) bool {
			if best == scene.Ended {
				return newestMs > f.memory.Sites[in.Site].EndMs(in.Track, &f.now.Sites[in.Site])
			}
			return in.standing == scene.Ended
		})
	}
	return best
}

// list returns a source for each input, as yet without weights, and sets the estimates of those that are fused.
func (f *fuser) list(v *state.Vessel, origin *gaussian.Point) []api.Source {
	start, blur := len(f.sources), f.now.BlurOf(v)
	f.sightings, f.witnesses, f.unblendedM2 = f.sightings[:0], f.witnesses[:0], 0
	f.estimates, f.sources = f.estimates[:0], slices.Grow(f.sources, len(f.inputs))[:start+len(f.inputs)]
	var taint taint
	anySound, anyLag, sharpest := false, false, sharpestOf(f.inputs)
	for k := range f.inputs {
		in := &f.inputs[k]
		anySound = anySound || !in.Guest && !in.Astray
		in.fused, in.lagM2, in.bareFix = scene.None, 0, in.broadcast && in.SeemsUnfiltered()
		f.setSource(&f.sources[start+k], in, v)
		if f.traits[in.Site].Understating >= local.PlainUnderstatement {
			taint.note(in, in.estimate.Inflation, f)
		}
	}
	for k := range f.inputs {
		in := &f.inputs[k]
		if in.Guest || in.spare {
			continue
		}
		in.lagM2 = f.lagM2(in, sharpest.isEchoed(in, f.traits[in.Site].Blending)) // even if it is not fused, since another may follow it
		anyLag = anyLag || in.lagM2 > 0 || f.now.Floors[in.Site] > 0
		isFused := !in.Astray || !anySound
		if f.sight(in, v, origin, isFused); isFused {
			f.addEstimate(in, v, origin, blur)
		}
	}
	taint.widenCopies(f)
	if anyLag {
		f.shareLag(sharpest.firstM2)
		f.widenFollowers()
	}
	return slices.Clip(f.sources[start:])
}

// setSource names an input's report in a source, and says how it is corrected. It sets the input's estimate, unless nothing needs that.
func (f *fuser) setSource(source *api.Source, in *input, v *state.Vessel) {
	label, e := in.LongLabel, &in.estimate
	if !in.Key.Hashed() {
		label = in.Key.Spell(&f.letters)
	}
	source.Site, source.Label, source.TimeMs = f.now.Sites[in.Site].ID, label, in.TimeMs
	source.Weight, source.Inflation, source.ShiftM = 0, 0, [2]float64{}
	if in.spare && !f.traits[in.Site].Corrected {
		e.Inflation = 0
		return
	}
	predict.SetEstimate(f.now, e, in.Track, int(in.Site), in.broadcast, v, f.timeMs)
	in.vagueM2 = float64((e.Cov[gaussian.EE] + e.Cov[gaussian.NN]) / 2)
	if e.Inflation != 0 || e.ShiftM != source.ShiftM {
		// The floor is reckoned from the stated inflation, so that is never more than the true one.
		source.Inflation, source.ShiftM = math.Floor(e.Inflation*1e6)/1e6, [2]float64{portable.Rounded(e.ShiftM[0], 1e3), portable.Rounded(e.ShiftM[1], 1e3)}
	}
}

// sight adds an input's sighting, as seen from some point.
func (f *fuser) sight(in *input, v *state.Vessel, from *gaussian.Point, bearsOut bool) {
	f.sightings = slices.Grow(f.sightings, 1)[:len(f.sightings)+1]
	seen := &f.sightings[len(f.sightings)-1]
	learn.SetSighting(f.now, seen, &in.estimate, in.Track, in.Site, in.broadcast, v, from)
	seen.Fused = bearsOut
}

// addEstimate widens an input's estimate for fusion, and adds it to those that are fused.
func (f *fuser) addEstimate(in *input, v *state.Vessel, origin *gaussian.Point, blur gaussian.Plane) {
	e := &in.estimate
	if !in.broadcast {
		e.AllowForHull(blur, shareOfBlurOnHull(v))
		e.Cov.AddPosition(v.Confusion.Plus(1, strained(in.Track)).Plus(1, f.doubtOfSeduced(in, v)))
	}
	if in.broadcast || in.Report.MMSI != 0 {
		e.AllowForHull(v.Misplaced, shareMisplacedOnHull(v))
	}
	f.widen(e, in, v)
	worth := float64(in.Worth) * f.discountForMixing(e, in)
	in.info.SetInverse(&e.Cov)
	in.fused, f.estimates = len(f.estimates), slices.Grow(f.estimates, 1)[:len(f.estimates)+1]
	fused := &f.estimates[in.fused]
	fused.Mean, fused.Info, fused.Worth, fused.Discount, fused.Extent = e.From(origin, e.Scale), &in.info, worth, float64(in.Discount), e.OnHull
}

// strained returns what is added to a local track's covariance for the chance that its offset is its own error.
func strained(t *local.Track) gaussian.Plane {
	return gaussian.Plane{}.Plus(float64(t.Strain)/math.MaxUint8, gaussian.Outer(float64(t.Offset[0]), float64(t.Offset[1])))
}
