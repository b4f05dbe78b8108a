package state

import (
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
)

// Distrust is what stood against a broadcast when it was last heard. It is part of a Lesson, so its fields keep their meanings.
type Distrust struct {
	MMSI      uint32         `json:"mmsi"`
	HeardMs   int64          `json:"heard_ms"`
	Lat       float64        `json:"lat"`
	Lon       float64        `json:"lon"`
	LeapM     [2]float32     `json:"leap_m,omitzero"`
	LeaptMs   int64          `json:"leapt_ms,omitzero"`
	FromFirst bool           `json:"from_first,omitzero"`
	Falseness float64        `json:"falseness,omitzero"`
	Elsewhere gaussian.Plane `json:"elsewhere,omitzero"`
	UnseenS   int32          `json:"unseen_s,omitzero"`
	// Cleared makes it no doubt, but word that the leap of LeaptMs was found undone or settled, then and there.
	Cleared bool `json:"cleared,omitzero"`
	// LeftMs makes a clearing end any leap of about LeapM from before then, wherever that has led. See FarLeap.
	LeftMs int64 `json:"left_ms,omitzero"`

	told bool // by a neighbour. It is not exported, or snapshots would store it
}

// DistrustKeptMs is how long the doubts of a silent broadcast are kept.
const DistrustKeptMs = 2 * 3_600_000

// MarkTold notes that the entry is a neighbour's word.
func (d *Distrust) MarkTold() { d.told = true }

// HasLeapt reports whether the broadcast had plainly leapt.
func (d *Distrust) HasLeapt() bool { return gaussian.Length2(d.LeapM) > local.LeapM*local.LeapM }

// WayTo returns the way from where the broadcast was last heard to a place.
func (d *Distrust) WayTo(lat, lon float64) gaussian.Vector {
	scale := geo.ScaleAt(lat)
	return gaussian.Vector{E: float64(geo.WrapLon(lon-d.Lon) * scale.EastM), N: float64((lat - d.Lat) * scale.NorthM)}
}

// CanSail reports whether a fast vessel could have gone some way in some time.
func CanSail(way gaussian.Vector, spanMs int64) bool {
	const slackM, fastestMps = 2000, 25
	reachM := slackM + float64(fastestMps*float64(spanMs)/1000)
	return way.LengthM2() < reachM*reachM
}

// IsUnknownTo reports whether a local track began too late to have the doubts already.
func (d *Distrust) IsUnknownTo(t *local.Track) bool {
	return t.SinceMs > d.HeardMs || d.told && t.SinceMs > d.LeaptMs
}

// Leaps returns the broadcasts that a final memory has seen leap, or has lately cleared, for its neighbours.
// They hear a ship only from near their border on, and can find all other doubts for themselves.
func (m *Memory) Leaps() (leaps []Distrust) {
	for _, d := range OrEmpty(m).Distrusted {
		if (d.HasLeapt() || d.Cleared) && d.LeftMs == 0 {
			d.Falseness, d.Elsewhere, d.UnseenS = 0, gaussian.Plane{}, 0
			leaps = append(leaps, d)
		}
	}
	return leaps
}

func (d *Distrust) code(c *codec.Codec) {
	codec.Integers(c, &d.MMSI)
	codec.Integers(c, &d.HeardMs, &d.LeaptMs, &d.LeftMs)
	codec.Integers(c, &d.UnseenS)
	c.Floats(&d.Lat, &d.Lon, &d.Falseness, &d.Elsewhere.EE, &d.Elsewhere.EN, &d.Elsewhere.NN)
	c.SmallFloats(&d.LeapM[0], &d.LeapM[1])
	c.Flags(&d.FromFirst, &d.Cleared)
}

// LeapsWithinMs is the longest silence over which a broadcast is taken to have leapt.
const LeapsWithinMs = 120_000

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
	m = OrEmpty(m)
	for _, g := range m.Gone {
		if g.MMSI != 0 && !g.Leapt && m.TimeMs-g.TimeMs <= LeapsWithinMs && within(g.Lat, g.Lon) {
			silences = append(silences, Silence{g.MMSI, g.TimeMs, g.Lat, g.Lon, g.Ve, g.Vn, g.VarianceM2, g.Once})
		}
	}
	return silences
}
