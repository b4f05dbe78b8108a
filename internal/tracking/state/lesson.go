package state

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/local"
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
	for number := range m.Sites {
		s := &m.Sites[number]
		l := Lesson{SlipFloorM2: s.Slippage.FloorM2, Distrust: s.Slippage.Distrust, Understates: s.Surprise.Factor, IdleMs: s.Motion.IdleMs, Hung: s.Motion.Frozen}
		l.Finding, l.OwnFixes = m.Knowledge.Site(number, &sites[number]).Record.Finding(sites[0].Lon), s.OwnFixes
		if l != (Lesson{}) {
			l.Site = sites[number].ID
			lessons = append(lessons, l)
		}
	}
	for _, d := range m.Distrusted {
		lessons = append(lessons, Lesson{Broadcast: d})
	}
	return lessons
}

// Begin returns the sites of a new memory, which starts with some lessons. So does the moment's knowledge, if it has none.
func (m *Moment) Begin(lessons []Lesson) local.Sites {
	sites, known := make(local.Sites, len(m.Sites)), make([]SiteKnowledge, len(m.Sites))
	for number := range m.Sites {
		described := &m.Sites[number]
		known[number] = *m.Knowledge.Site(number, described)
		k := slices.IndexFunc(lessons, func(l Lesson) bool { return l.Site == described.ID })
		if k < 0 {
			continue
		}
		l := &lessons[k]
		known[number].Record.TakeUp(&l.Finding, m.Meridian())
		sites[number].Slippage = local.Slippage{FloorM2: l.SlipFloorM2, Distrust: l.Distrust}
		sites[number].Surprise.Factor, sites[number].OwnFixes = l.Understates, l.OwnFixes
		if sites[number].Motion.IdleMs = l.IdleMs; l.Hung {
			sites[number].Motion = local.Motion{Stuck: local.HungFrom, HasMoved: true}
		}
	}
	if len(m.Knowledge.Sites) == 0 && slices.ContainsFunc(lessons, func(l Lesson) bool { return l.Site != "" }) {
		m.Knowledge.Sites = known
	}
	return sites
}
