package alerts

// Renamed gives the present id for each former id of the vessels in the picture. An alert keeps the
// ids that it was raised with, so a display needs this to mark its vessels.
func (m *Memory) Renamed() map[string]string {
	present := map[string]string{}
	for i := range m.Vessels {
		for _, former := range m.Vessels[i].Was {
			if _, inUse := placeOf(m.Vessels, former); !inUse {
				present[former] = m.Vessels[i].ID
			}
		}
	}
	return present
}
