package fleet

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// HandedVessel is as much of a vessel's past as keeps its alerts open, and its note its own.
type HandedVessel struct {
	ID        string      `json:"id"`
	MMSI      uint32      `json:"mmsi"`
	Fix       api.State   `json:"fix"`
	SeenMs    int64       `json:"seen_ms"`
	JumpedMs  int64       `json:"jumped_ms,omitempty"`
	Anchorage *[2]float64 `json:"anchorage,omitempty"` // as [lon, lat]
	ArrivedMs int64       `json:"arrived_ms,omitempty"`
	// NeverUnderCommand is set unless it has stated some other status than "not under command".
	NeverUnderCommand bool `json:"never_under_command,omitempty"`
}

// Vessel returns the vessel that new rules begin with at some time.
func (h HandedVessel) Vessel(timeMs int64) Vessel {
	v := Vessel{
		ID: h.ID, Fix: h.Fix, SeenMs: h.SeenMs, MMSI: h.MMSI, BroadcastMs: timeMs, Jump: jump{TimeMs: h.JumpedMs, Masts: mostMasts},
		ArrivedMs: cmp.Or(h.ArrivedMs, timeMs), WasUnderCommand: !h.NeverUnderCommand,
	}
	if h.Anchorage != nil {
		v.Anchorage = anchorage{At: plane.Point{Lat: h.Anchorage[1], Lon: h.Anchorage[0]}, SinceMs: timeMs - settleMs}
	}
	return v
}

// Handed returns what of a vessel outlasts a change of the rules.
func (v *Vessel) Handed() HandedVessel {
	h := HandedVessel{ID: v.ID, MMSI: v.MMSI, Fix: v.Fix, SeenMs: v.SeenMs, JumpedMs: v.Jump.TimeMs, ArrivedMs: v.ArrivedMs, NeverUnderCommand: !v.WasUnderCommand}
	if v.Anchorage.SinceMs != 0 {
		h.Anchorage = &[2]float64{v.Anchorage.At.Lon, v.Anchorage.At.Lat}
	}
	return h
}
