package alerts

// Renamed gives, for each former id of the vessels in the picture, the id that it had led to by a time. An alert keeps the
// ids that it was raised with, so a display needs this to mark its vessels.
func (m *Memory) Renamed(atMs int64) map[string]string {
	then := map[string]string{}
	for former := range m.Register.AllFormer() {
		if _, shown := placeOf(m.Vessels, m.Register.Present(former)); shown {
			if id := m.Register.At(former, atMs); id != former {
				then[former] = id
			}
		}
	}
	return then
}
