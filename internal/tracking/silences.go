package tracking

// A broadcast can fall silent at one sector's receiver, and appear far off at another's. No fusion has both fixes,
// so each tells its neighbours of the broadcasts that it has lately lost, and they hold their newcomers against those too.

// leapsWithinMs is the longest silence over which a broadcast is taken to have leapt.
const leapsWithinMs = 120_000

// Silence is the last fix of a broadcast that is no longer heard.
type Silence struct {
	MMSI       uint32  `json:"mmsi"`
	TimeMs     int64   `json:"time_ms"`
	Lat        float64 `json:"lat"`
	Lon        float64 `json:"lon"`
	Ve         float64 `json:"ve"`
	Vn         float64 `json:"vn"`
	VarianceM2 float64 `json:"variance_m2"`
	Once       bool    `json:"once,omitempty"` // it had only that fix
}

// Silences returns the broadcasts that a final memory has lately lost in some waters. Those that had leapt are in Leaps.
func (m *Memory) Silences(within func(lat, lon float64) bool) (silences []Silence) {
	m = orEmpty(m)
	for _, g := range m.gone {
		if g.mmsi != 0 && !g.leapt && m.timeMs-g.timeMs <= leapsWithinMs && within(g.lat, g.lon) {
			silences = append(silences, Silence{g.mmsi, g.timeMs, g.lat, g.lon, g.ve, g.vn, g.varianceM2, g.once})
		}
	}
	return silences
}

// silentByMMSI returns the broadcasts that have lately gone. A neighbour's word counts only where the fusion has none of its own.
func silentByMMSI(list []gone, now *moment) map[uint32][]*gone {
	silent := map[uint32][]*gone{}
	for k := range list {
		if g := &list[k]; g.mmsi != 0 && now.TimeMs-g.timeMs <= leapsWithinMs {
			silent[g.mmsi] = append(silent[g.mmsi], g)
		}
	}
	for _, s := range now.Silences {
		if silent[s.MMSI] == nil && now.TimeMs-s.TimeMs <= leapsWithinMs {
			last := fix{timeMs: s.TimeMs, lat: s.Lat, lon: s.Lon, ve: s.Ve, vn: s.Vn, varianceM2: s.VarianceM2}
			silent[s.MMSI] = []*gone{{fix: last, mmsi: s.MMSI, once: s.Once}}
		}
	}
	return silent
}
