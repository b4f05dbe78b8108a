package tracking

import (
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// correctionOf returns what is to be done to a site's reports in this picture. The audit's finding is
// some 11 s old by revision 0, and to go on shifting the tracks of a radar that has just been put right
// would draw confident ghosts.
func (s *step) correctionOf(place int32) audit.Correction {
	correction := s.sites[place].Audit.Correction
	if correction.Offsets != (audit.Offsets{}) && s.seemsRepaired(place) {
		correction.Offsets = audit.Offsets{}
	}
	return correction
}

// seemsRepaired reports whether most of a site's newest reports lie nearer to where their vessels were
// heading as they are than once shifted. The shift is the earlier one: until a new one has been applied,
// the site's labels are still with their ghosts, and would always seem to need none.
func (s *step) seemsRepaired(place int32) bool {
	const sampled, enough, telling, mostly = 32, 5, 30 * 30, 0.8 // a shift is telling in m²
	site, asked, repaired := &s.sites[place], 0.0, 0.0
	for k := 0; k < len(site.Labels); k += len(site.Labels)/sampled + 1 {
		label := &site.Labels[k]
		if label.Group == associate.None || label.TimeMs != site.NewestMs || s.before.Tracks[label.Group].Lone {
			continue
		}
		var sent gaussian.Point
		var cov gaussian.Matrix
		scale := geo.ScaleAt(label.Report.Lat)
		s.bringForward(label, s.site(place), scale, &sent, &cov)
		shifted := sent
		site.Earlier.Apply(&shifted, &cov, scale)
		if heading, _ := s.heading(&s.before.Tracks[label.Group]); shifted.From(&sent, scale).LengthM2() > telling {
			if asked++; sent.From(&heading, scale).LengthM2() < shifted.From(&heading, scale).LengthM2() {
				repaired++
			}
		}
	}
	return asked >= enough && repaired >= mostly*asked
}
