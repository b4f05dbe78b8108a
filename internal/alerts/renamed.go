package alerts

// Renamed gives the present id for each former id of the vessels in the picture. An alert keeps the
// ids that it was raised with, so a display needs this to mark its vessels. A vessel that took up an id after
// atMs is left out: it may then have been another, beside the one that had that id.
func (m *Memory) Renamed(atMs int64) map[string]string {
	present := map[string]string{}
	for i := range m.Vessels {
		if m.Vessels[i].RenamedMs > atMs {
			continue
		}
		for _, former := range m.Vessels[i].Was {
			if _, inUse := placeOf(m.Vessels, former); !inUse {
				present[former] = m.Vessels[i].ID
			}
		}
	}
	return present
}
