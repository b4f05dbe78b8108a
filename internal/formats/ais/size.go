package ais

import "coastpic/api"

// dropAbsurdSize leaves unstated a length or beam that no vessel has, as when a transponder that was never set up sends all ones.
// The longest hull afloat has 488 m, and the widest 124. A tug may state the length of its tow.
func dropAbsurdSize(p *api.Particulars) {
	const longestHullM, allOnesM, widestM, towing, towingLong, tug = 500, 511, 125, 31, 32, 52
	tows := p.ShipType == towing || p.ShipType == towingLong || p.ShipType == tug
	if p.LengthM > longestHullM && (!tows || p.LengthM >= 2*allOnesM) {
		p.LengthM, p.ToBowM, p.ToSternM = 0, 0, 0
	}
	if p.BeamM > widestM {
		p.BeamM, p.ToPortM, p.ToStarboardM = 0, 0, 0
	}
}
