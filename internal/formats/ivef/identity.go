package ivef

import (
	"cmp"

	"coastpic/api"
)

// identity is what a sender has said of who a vessel is. It may send each source's record apart, and only when that changes.
type identity struct {
	heard identifier // from its transponder, alone or fused with other sources
	known identifier // from anywhere else
	built construction
}

// after returns the identity once an object has come.
func (who identity) after(o *object) identity {
	if o.tagged(idKey) != "" { // we name a vessel each time
		who = identity{}
	}
	for _, vessel := range o.VesselData {
		if vessel.Construction != nil {
			who.built = *vessel.Construction
		}
		switch {
		case vessel.Identifier == nil:
		case vessel.SourceType == transponder, vessel.SourceType == fused && (vessel.Identifier.MMSI != 0 || who.heard.MMSI == 0):
			who.heard = *vessel.Identifier
		default:
			who.known = *vessel.Identifier
		}
	}
	return who
}

// name has an MMSI only on a transponder's word, since a track with one counts as broadcasting. A beacon's number is a call, whoever gives it.
func (who identity) name() identifier {
	heard, known := who.heard, who.known
	if heard.MMSI == 0 && api.IsBeacon(uint32(known.MMSI)) {
		heard.MMSI = known.MMSI
	}
	heard.Name, heard.Callsign, heard.IMO = cmp.Or(heard.Name, known.Name), cmp.Or(heard.Callsign, known.Callsign), cmp.Or(heard.IMO, known.IMO)
	return heard
}
