package draw

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/naming"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// describeVessel fills in what a track says besides its state and sources.
func describeVessel(v *state.Vessel, track *api.Track) {
	track.ID, track.Existence = v.ID.String(), statedExistence(v)
	track.MMSI, track.Particulars, track.HeadingDeg, track.Status = v.MMSI, v.Particulars, v.Heading, v.Status
	track.Flags = flagIf(api.Dark, isDark(v)) | flagIf(api.Disputed, doubt.Disputed(v)) | flagIf(api.MMSIConflict, v.Conflict) | flagIf(api.Distress, v.InDistress())
	track.Flags |= flagIf(api.Unconfirmed, isUnconfirmed(v))
	if v.WholeID != 0 {
		track.PartOf = v.WholeID.String()
	}
}

// isDark reports whether a sensor has seen a vessel that makes no broadcast. One that is linked to an echo is seen, though its own group is not.
func isDark(v *state.Vessel) bool { return v.Dark && (!v.Overdue || v.Sightings > 0) }

// isUnconfirmed reports whether a vessel broadcasts, and no feed sees it, or fewer than should see it and do not. One feed's
// echo that has only just joined it may be clutter, or a passing vessel's.
func isUnconfirmed(v *state.Vessel) bool {
	firm := v.BondMMSI == v.MMSI && int64(v.Firmness) >= min(state.FirmBond, (v.HeardUntilMs-max(v.FoundedMs, v.HeardFromMs))/scan.SecondMs)
	glimpsed := v.HeardFromMs != 0 && v.Sightings < state.Corroborated && !firm
	return !isDark(v) && (v.Sightings == 0 || v.Sightings < v.Silence || glimpsed)
}

func flagIf(flag api.Flags, holds bool) api.Flags {
	if holds {
		return flag
	}
	return 0
}

// shorten rounds a state to far below what any sensor knows, since short numbers are quick to write and to read. Each entry of the
// covariance moves by at most half a millionth, so with three more on its diagonal it is no smaller in any direction (Gershgorin).
func shorten(state *api.State) {
	state.Lat, state.Lon, state.Ve, state.Vn = portable.Rounded(state.Lat, 1e9), portable.Rounded(state.Lon, 1e9), portable.Rounded(state.Ve, 1e6), portable.Rounded(state.Vn, 1e6)
	(*gaussian.Matrix)(&state.Cov).AddRound(3e-6, 3e-6)
	for i := range state.Cov {
		state.Cov[i] = portable.Rounded(state.Cov[i], 1e6)
	}
}

// keepFinite replaces a fused state that is not finite by its first source's alone.
func (f *fuser) keepFinite(track *api.Track) {
	sum := track.Lat + track.Lon + track.Ve + track.Vn + track.BoundM + track.Extent[0] + track.Extent[1] + track.Extent[2]
	for _, x := range track.Cov {
		sum += x
	}
	if portable.IsFinite(sum) {
		return
	}
	var e predict.Estimate
	in := &f.inputs[0]
	predict.Carry(f.now, &e, in.Track, &f.now.Sites[in.Site], in.broadcast, f.timeMs)
	unchecked := f.now.Monitor.Sites[in.Site].ToleranceAt(&integrity.Sighting{Place: e.Point, Scale: e.Scale})
	track.State, track.Extent = api.State{Ve: e.Ve, Vn: e.Vn, Cov: e.Cov}, [3]float64{}
	track.Lat, track.Lon = f.now.Place(&e.Point)
	shorten(&track.State)
	track.Witnesses, track.BoundM = 1, math.Ceil(integrity.Radius(0, 0, e.Cov.Position().Plus(1, unchecked)))
	track.Flags |= api.Unchecked
	for k := range track.Sources {
		track.Sources[k].Weight, track.Sources[k].Inflation, track.Sources[k].ShiftM = 0, 0, [2]float64{}
	}
	track.Sources[0].Weight = 1
}

// headingOf returns a vessel's heading. That of one which has rested is from its freshest fix, which may have none.
func (f *fuser) headingOf(l *listing) api.Optional[float64] {
	var best *input
	for k := 0; k < len(f.inputs) && l.rested && !l.vessel.Dark && l.vessel.MMSI != 0; k++ {
		in := &f.inputs[k]
		if in.Report.MMSI == l.vessel.MMSI && (best == nil || in.broadcast && (!best.broadcast || in.SeenMs() > best.SeenMs())) {
			best = in
		}
	}
	if best == nil {
		return l.vessel.Heading
	}
	return best.Report.HeadingDeg
}

// describeNaming fills in what a track says of its id. It lists the ids of the vessels that are linked to it for as long as they are.
func describeNaming(n *state.Naming, track *api.Track, linked []trackid.ID) {
	list := func(into *[]string, ids ...trackid.ID) {
		for _, id := range ids {
			if id == 0 || id == n.ID {
				continue
			}
			if text := id.String(); !slices.Contains(track.Was, text) {
				*into = append(*into, text)
			}
		}
	}
	list(&track.Was, n.Was[2], n.Was[1], n.Was[0])
	list(&track.Was, linked...)
	candidates, all := shortlist(&n.Reacquisition)
	for _, c := range candidates {
		list(&track.MaybeWas, c.ID)
	}
	track.Flags |= flagIf(api.Reacquired, n.Reacquired || !all)
}

// shortlist returns the candidates that a track lists, and whether those are all. In a crowd, dozens can be within reach.
func shortlist(r *state.Reacquisition) (listed []state.Candidate, all bool) {
	return r.MaybeWas[:min(len(r.MaybeWas), naming.MostListed)], len(r.MaybeWas) <= naming.MostListed
}

// mostExistence returns the cap on the existence that a vessel's track states. The best of its sites' records counts, so none has a veto.
func (f *fuser) mostExistence(v *state.Vessel) (most float64) {
	if !v.IsNewcomer(f.timeMs) {
		return 1
	}
	for k := range f.inputs {
		site := int(f.inputs[k].Site)
		most = max(most, shareLasted(&f.now.Knowledge.Site(site, &f.now.Sites[site]).Survival))
	}
	return portable.Rounded(most, existenceParts)
}

// shareLasted returns that of the seconds whose tracks lasted. A site with no record may have much clutter.
func shareLasted(u *state.Survival) float64 {
	const usual, priorS, least = 0.25, 10, 0.05
	return max(least, (u.LastedS+usual*priorS)/(u.LastedS+u.EndedS+priorS))
}

// An existence is stated in so many parts of 1, and is never the whole.
const existenceParts = 1e4

func statedExistence(v *state.Vessel) float64 {
	return min(math.Round(v.Existence*existenceParts), existenceParts-1) / existenceParts
}

// lastProofMs returns the latest time that a vessel's track may give for its last measurement.
func (f *fuser) lastProofMs(l *listing) int64 {
	newest := l.vessel.Proofs
	for k := 0; k < len(f.inputs) && l.rested; k++ {
		newest.NoteProof(f.inputs[k].Proof())
	}
	switch {
	case l.vessel.MMSI != 0 && newest.SurelyMs != 0:
		return newest.SurelyMs
	case newest.ProvenMs != 0:
		return newest.ProvenMs
	}
	return math.MaxInt64
}
