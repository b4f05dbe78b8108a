package audit

import (
	"math"
	"slices"

	"coastpic/internal/tracking/geo"
)

// Finding is what the audit holds against a site, without the evidence. It passes from one set of rules to the next, so a field
// may be added, but none is ever renamed or given another meaning. Offsets are of bearing, range and clock, and masts are latitude and longitude.
type Finding struct {
	Inflation     float64      `json:"inflation,omitzero"`
	Floor         [2]float64   `json:"floor,omitzero"`
	HeldM2        float64      `json:"held_m2,omitzero"`
	SharpestFixM2 float64      `json:"sharpest_fix_m2,omitzero"`
	Unproven      bool         `json:"unproven,omitzero"`
	Offsets       Offsets      `json:"offsets,omitzero"`
	Unknown       Offsets      `json:"unknown,omitzero"`
	Mast          [2]float64   `json:"mast,omitzero"`
	MixedOffsets  Offsets      `json:"mixed_offsets,omitzero"`
	MixedMast     [2]float64   `json:"mixed_mast,omitzero"`
	MixedOwn      bool         `json:"mixed_own,omitzero"`
	OwnDoubt      doubtFinding `json:"own_doubt,omitzero"`
	CarriedDoubt  doubtFinding `json:"carried_doubt,omitzero"`
	Lateness      [3]float64   `json:"lateness,omitzero"` // precision, pull and seconds
}

// doubtFinding is a doubt's likeliest distortion. It is only widened for, until there is new evidence.
type doubtFinding struct {
	Distortion Distortion `json:"distortion"`
	Mast       [2]float64 `json:"mast"`
	LeftS      float64    `json:"left_s"`
}

// Finding returns the record's. Its masts' longitudes are measured from some meridian. A number that JSON cannot hold voids it.
func (r *Record) Finding(meridian float64) Finding {
	place := func(m Mast) [2]float64 { return [2]float64{m.Lat, geo.WrapLon(m.Lon + meridian)} }
	f := Finding{Inflation: r.Inflation, Floor: r.Floor, HeldM2: r.HeldM2, SharpestFixM2: r.SharpestFixM2, Unproven: r.Unproven}
	if r.registered() {
		f.Offsets, f.Unknown, f.Mast = r.Offsets, r.Unknown, place(r.Mast)
	}
	if r.IsMixed() {
		f.MixedOffsets, f.MixedMast, f.MixedOwn = r.Mixture.Offsets, place(r.Mixture.Mast), r.Mixture.Own
	}
	doubted := func(d *Doubt) doubtFinding {
		if !d.holds() {
			return doubtFinding{}
		}
		return doubtFinding{*d.likeliest(), place(d.Mast), d.LeftS}
	}
	f.OwnDoubt, f.CarriedDoubt = doubted(&r.Own), doubted(&r.Carried)
	if l := &r.Lateness; l.holds() {
		f.Lateness = [3]float64{l.Precision, l.Pull, l.Seconds}
	}
	numbers := slices.Concat(f.OwnDoubt.Distortion[:], f.CarriedDoubt.Distortion[:], []float64{f.Inflation, f.HeldM2, f.SharpestFixM2}, f.Floor[:], f.Offsets[:], f.Unknown[:], f.MixedOffsets[:])
	if slices.ContainsFunc(numbers, func(x float64) bool { return math.IsNaN(x) || math.IsInf(x, 0) }) {
		return Finding{}
	}
	return f
}

// TakeUp corrects a site by a finding, until there is new evidence.
func (r *Record) TakeUp(f *Finding, meridian float64) {
	mast := func(place [2]float64) Mast { return Mast{place[0], geo.WrapLon(place[1] - meridian)} }
	r.Inflation, r.Floor, r.HeldM2, r.SharpestFixM2, r.Unproven = f.Inflation, f.Floor, f.HeldM2, f.SharpestFixM2, f.Unproven
	if r.Offsets, r.Unknown = f.Offsets, f.Unknown; r.registered() {
		r.Mast = mast(f.Mast)
	}
	doubt := func(f *doubtFinding) (d Doubt) {
		if f.LeftS > 0 {
			d.Distortions[0], d.Weights[0], d.Mast, d.LeftS = f.Distortion, 1, mast(f.Mast), f.LeftS
		}
		return d
	}
	r.Own, r.Carried = doubt(&f.OwnDoubt), doubt(&f.CarriedDoubt)
	r.Lateness = Lateness{Precision: f.Lateness[0], Pull: f.Lateness[1], Seconds: f.Lateness[2]}
	if f.MixedOffsets != (Offsets{}) {
		r.Mixture = Mixture{Offsets: f.MixedOffsets, Mast: mast(f.MixedMast), Own: f.MixedOwn, LeftS: mixtureLastsS}
	}
}
