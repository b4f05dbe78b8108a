package score

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// describeVessel shows a vessel, and every track that is matched to it, had its id or holds one of its reports.
// Offsets are from the vessel, with each report moved on at constant speed.
func (g *grader) describeVessel(v *vessel) string {
	var strata []string
	for stratum, in := range v.strata {
		if in && Stratum(stratum) != All {
			strata = append(strata, stratumNames[stratum])
		}
	}
	lines := []string{fmt.Sprintf("%s at %.5f, %.5f, %.1f m/s; %s", g.describeTime(), v.truth.Lat, v.truth.Lon,
		math.Hypot(v.truth.Ve, v.truth.Vn), strings.Join(strata, ", "))}
	if hull := v.truth.Hull; hull.LengthM > 0 {
		lines[0] += fmt.Sprintf("; %.0f × %.0f m, heading %.0f°", hull.LengthM, hull.BeamM, hull.HeadingDeg)
	}
	if v.mmsi != 0 {
		lines[0] += fmt.Sprint("; MMSI ", v.mmsi)
	}
	if v.formerID != "" {
		lines = append(lines, fmt.Sprintf("was %s, now %s", v.formerID, v.id))
	}
	oracleWeights := map[*report]float64{}
	if w := new(workspace); g.predict(v, believe, w) {
		lines = append(lines, "oracle "+describeEstimate(v.plane.Error(w.leastArea())))
		for i, r := range v.reports {
			oracleWeights[r] = w.weights[i]
		}
	}
	unlisted := slices.Clone(v.reports)
	for i := range g.tracks {
		t := &g.tracks[i]
		if t.vessel == v || t.ID == v.formerID || slices.ContainsFunc(t.reports, func(r *report) bool { return r != nil && r.vessel == v.truth.ID }) {
			lines = append(lines, g.trackLines(t, &v.plane, oracleWeights)...)
			unlisted = slices.DeleteFunc(unlisted, func(r *report) bool { return slices.Contains(t.reports, r) })
		}
	}
	if len(unlisted) > 0 {
		lines = append(lines, "in no track")
	}
	for _, r := range unlisted {
		lines = append(lines, g.reportLine(r, &api.Source{}, &v.plane, oracleWeights[r]))
	}
	return strings.Join(lines, "\n")
}

// describeTrack shows a track with the offsets of its sources from it.
func (g *grader) describeTrack(t *track) string {
	plane := reference.PlaneAt(t.State)
	return fmt.Sprintf("%s at %.5f, %.5f\n%s", g.describeTime(), t.Lat, t.Lon, strings.Join(g.trackLines(t, &plane, nil), "\n"))
}

func (g *grader) describeTime() string {
	return fmt.Sprintf("second %d (%d)", (g.timeMs-g.scorer.startMs)/1000, g.timeMs)
}

func (g *grader) trackLines(t *track, plane *reference.Plane, oracleWeights map[*report]float64) []string {
	matched := "no vessel"
	if t.vessel != nil {
		matched = describeOrigin(t.vessel.truth.ID)
	}
	lines := []string{fmt.Sprintf("track %s in %s, of %s: %s existence %.2f MMSI %d flags %v was %v", t.ID, t.region, matched,
		describeEstimate(plane.Error(plane.Place(&t.State))), t.Existence, t.MMSI, t.Flags, t.Was)}
	bare := t.WithoutExtent()
	drawn := plane.Place(&bare)
	major, minor := drawn.SigmasM()
	lines[0] += fmt.Sprintf("; without the extent σ %.1f×%.1f bound %.0f witnesses %d part of %q", major, minor, t.BoundM, t.Witnesses, t.PartOf)
	for i, r := range t.reports {
		if source := &t.Sources[i]; r == nil {
			lines = append(lines, fmt.Sprintf("  %s/%s at %d is not known", source.Site, source.Label, source.TimeMs))
		} else {
			lines = append(lines, g.reportLine(r, source, plane, oracleWeights[r]))
		}
	}
	return lines
}

func (g *grader) reportLine(r *report, source *api.Source, plane *reference.Plane, oracleWeight float64) string {
	ageS := float64(g.timeMs-r.timeMs) / 1000
	estimate := plane.Place(&r.State)
	estimate.Predict(ageS, 0)
	line := fmt.Sprintf("  %-18s %-11s age %4.1f weight %.2f oracle's %.2f %s", r.label.site.ID+"/"+r.label.name,
		describeOrigin(r.vessel), ageS, source.Weight, oracleWeight, describeEstimate(plane.Error(estimate)))
	note := func(applies bool, format string, values ...any) {
		if applies {
			line += " " + fmt.Sprintf(format, values...)
		}
	}
	note(r.relayed, "relayed")
	note(r.spoofed, "spoofed")
	note(r.attack != "", "forged by %s", r.attack)
	note(r.offsetM != [2]float64{}, "follows %.0f", r.offsetM)
	note(r.label.newest(g.timeMs, g.cutMs()).report != r, "not the newest")
	note(source.Inflation != 0, "inflated ×%.1f", source.Inflation)
	note(source.ShiftM != [2]float64{}, "shifted %.0f", source.ShiftM)
	for _, fault := range r.label.site.truth.Faults {
		note(fault.ActiveAt(r.madeMs), "%s=%.3g", fault.Kind, fault.Size)
	}
	return line
}

func describeOrigin(vessel int32) string {
	if vessel == truth.Clutter {
		return "clutter"
	}
	return fmt.Sprintf("vessel %d", vessel)
}

func describeEstimate(offset reference.Gaussian) string {
	major, minor := offset.SigmasM()
	position, state := offset.NEES()
	return fmt.Sprintf("off (%5.0f,%5.0f) σ %5.1f×%-5.1f speed off (%4.1f,%4.1f) σ %3.1f NEES %.1f/%.1f",
		offset.Mean[0], offset.Mean[1], major, minor, offset.Mean[2], offset.Mean[3],
		math.Sqrt((offset.Cov[2][2]+offset.Cov[3][3])/2), position/2, state/4)
}
