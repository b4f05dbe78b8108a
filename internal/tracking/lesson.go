package tracking

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
)

// A memory that starts from nothing, as under new rules, would trust every site until it had caught the wrong ones again.

// Lesson is what a memory has learned of one site, or one broadcast. As with a finding, no field is ever renamed or given another meaning.
type Lesson struct {
	Site string `json:"site"`
	audit.Finding
	SlipFloorM2 float64 `json:"slip_floor_m2,omitzero"`
	Distrust    float64 `json:"distrust,omitzero"`
	Understates float64 `json:"understates,omitzero"`
	IdleMs      int32   `json:"idle_ms,omitzero"`
	Hung        bool    `json:"hung,omitzero"`
	OwnFixes    bool    `json:"own_fixes,omitzero"` // it is a receiver that has been told from a relay

	Broadcast Distrust `json:"broadcast,omitzero"` // in place of a site
}

// Lessons returns what a final memory has learned of the sites and the broadcasts, which may be none.
func (m *Memory) Lessons(sites []coast.Site) (lessons []Lesson) {
	for number := range m.sites {
		s := &m.sites[number]
		l := Lesson{SlipFloorM2: s.slippage.floorM2, Distrust: s.slippage.distrust, Understates: s.surprise.factor, IdleMs: s.motion.idleMs, Hung: s.motion.frozen}
		l.Finding, l.OwnFixes = m.known.site(number, &sites[number]).record.Finding(sites[0].Lon), s.ownFixes
		if l != (Lesson{}) {
			l.Site = sites[number].ID
			lessons = append(lessons, l)
		}
	}
	for _, d := range m.distrusted {
		lessons = append(lessons, Lesson{Broadcast: d})
	}
	return lessons
}

// begin returns the sites of a new memory, which starts with some lessons. So does the moment's knowledge, if it has none.
func (m *moment) begin(lessons []Lesson) siteList {
	sites, known := make(siteList, len(m.Sites)), make([]siteKnowledge, len(m.Sites))
	for number := range m.Sites {
		described := &m.Sites[number]
		known[number] = *m.known.site(number, described)
		k := slices.IndexFunc(lessons, func(l Lesson) bool { return l.Site == described.ID })
		if k < 0 {
			continue
		}
		l := &lessons[k]
		known[number].record.TakeUp(&l.Finding, m.meridian())
		sites[number].slippage = slippage{floorM2: l.SlipFloorM2, distrust: l.Distrust}
		sites[number].surprise.factor, sites[number].ownFixes = l.Understates, l.OwnFixes
		if sites[number].motion.idleMs = l.IdleMs; l.Hung {
			sites[number].motion = motion{stuck: hungFrom, hasMoved: true}
		}
	}
	if len(m.known.sites) == 0 && slices.ContainsFunc(lessons, func(l Lesson) bool { return l.Site != "" }) {
		m.known.sites = known
	}
	return sites
}
