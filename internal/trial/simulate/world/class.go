package world

import (
	"coastpic/api"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
)

const knotMps = 1852.0 / 3600

// class is a type of vessel.
type class struct {
	shipType   uint32        // the AIS code
	lengthM    scenario.Span // as a point, when only its apparent size matters
	hullM      scenario.Span // as a real hull, most often near the least
	speedMps   scenario.Span
	turnDegS   scenario.Span // at full helm
	surgeMps2  float64       // how briskly it changes speed
	smallCraft bool
}

type span = scenario.Span

var (
	cargo     = class{shipType: 70, lengthM: span{80, 330}, hullM: span{45, 400}, speedMps: span{5, 9.5}, turnDegS: span{1.1, 1.6}, surgeMps2: 0.03}
	tanker    = class{shipType: 80, lengthM: span{100, 280}, hullM: span{55, 340}, speedMps: span{4.5, 7.5}, turnDegS: span{1.0, 1.4}, surgeMps2: 0.02}
	ferry     = class{shipType: 60, lengthM: span{40, 160}, hullM: span{20, 200}, speedMps: span{5, 10}, turnDegS: span{1.6, 2.5}, surgeMps2: 0.08}
	tug       = class{shipType: 52, lengthM: span{18, 38}, hullM: span{18, 38}, speedMps: span{3, 5.5}, turnDegS: span{2.5, 4.5}, surgeMps2: 0.08}
	fishing   = class{shipType: 30, lengthM: span{9, 35}, hullM: span{6, 40}, speedMps: span{1.5, 4.5}, turnDegS: span{2, 5}, surgeMps2: 0.06, smallCraft: true}
	yacht     = class{shipType: 36, lengthM: span{8, 20}, hullM: span{5, 22}, speedMps: span{2, 4}, turnDegS: span{3, 6}, surgeMps2: 0.06, smallCraft: true}
	fastCraft = class{shipType: 40, lengthM: span{10, 45}, hullM: span{7, 45}, speedMps: span{11, 19}, turnDegS: span{2.5, 4}, surgeMps2: 0.25}

	// These come only with real hulls.
	pilotBoat = class{shipType: 50, lengthM: span{12, 20}, hullM: span{12, 20}}
	skiff     = class{shipType: 37, lengthM: span{6, 14}, hullM: span{6, 14}, speedMps: span{18, 21}, turnDegS: span{6, 10}, surgeMps2: 0.8}
	buoy      = class{lengthM: span{3, 5}, hullM: span{3, 5}}
)

var (
	firstNames = []string{
		"AMBER", "ARCTIC", "AUTUMN", "BLUE", "BRAVE", "CELTIC", "CORAL", "EASTERN", "GOLDEN", "GREY", "LADY", "MORNING",
		"NORTHERN", "OCEAN", "POLAR", "QUIET", "ROYAL", "SILVER", "SOUTHERN", "SWIFT", "WESTERN", "WILD", "WINTER",
	}
	lastNames = []string{
		"ALBATROSS", "BREEZE", "COMET", "CURLEW", "DAWN", "DOLPHIN", "FULMAR", "GANNET", "HARVEST", "HERON", "HORIZON",
		"ISLE", "KESTREL", "MARINER", "MARLIN", "OSPREY", "OTTER", "PEARL", "PETREL", "PIONEER", "PUFFIN", "ROSE",
		"SPIRIT", "STAR", "TERN", "TIDE", "TRADER", "VENTURE", "VOYAGER",
	}
)

func (c class) particulars(random chance.Stream) *api.Particulars {
	letter := func() byte { return byte('A' + random.IntN(26)) }
	lengthM := random.In(c.lengthM)
	return &api.Particulars{
		Name:     firstNames[random.IntN(len(firstNames))] + " " + lastNames[random.IntN(len(lastNames))],
		CallSign: string([]byte{letter(), letter(), letter(), letter(), byte('2' + random.IntN(8))}),
		ShipType: c.shipType,
		LengthM:  uint32(lengthM),
		BeamM:    uint32(2 + lengthM/7),
	}
}
