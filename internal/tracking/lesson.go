package tracking

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
)

// A memory that starts from nothing, as under new rules, would trust every site until it had caught the wrong ones again.

// Lesson is what a memory has learned against one site. As with a finding, no field is ever renamed or given another meaning.
type Lesson struct {
	Site string `json:"site"`
	audit.Finding
	SlipFloorM2 float64 `json:"slip_floor_m2,omitzero"`
	Hung        bool    `json:"hung,omitzero"`
}

// Lessons returns what a final memory has learned against the sites, which may be none.
func (m *Memory) Lessons(sites []coast.Site) (lessons []Lesson) {
	for number := range m.sites {
		l := Lesson{SlipFloorM2: m.sites[number].slippage.floorM2, Hung: m.sites[number].motion.frozen}
		if l.Finding = m.known.site(number, &sites[number]).record.Finding(sites[0].Lon); l != (Lesson{}) {
			l.Site = sites[number].ID
			lessons = append(lessons, l)
		}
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
		known[number].record.TakeUp(&lessons[k].Finding, m.meridian())
		if sites[number].slippage.floorM2 = lessons[k].SlipFloorM2; lessons[k].Hung {
			sites[number].motion = motion{stuck: hungFrom, hasMoved: true}
		}
	}
	if len(m.known.sites) == 0 && len(lessons) > 0 {
		m.known.sites = known
	}
	return sites
}
