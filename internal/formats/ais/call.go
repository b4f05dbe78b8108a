package ais

import (
	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

// CallsForHelp reports whether a navigational status does.
func CallsForHelp(status api.Optional[uint8]) bool {
	const aground, active = 6, 14
	return status.Given && (status.Value == aground || status.Value == active)
}

// IsCall reports whether a line is the position of a distress beacon, or of a vessel that calls for help.
func IsCall(line []byte) bool {
	s, err := nmea.Parse(line)
	if err != nil || s.Type != "VDM" && s.Type != "VDO" || s.Field(1) != "1" {
		return false
	}
	message, err := unarmour(s.Field(4), 0)
	if wanted, _ := message.wanted(false); err != nil || !wanted {
		return false
	}
	p, known := message.position()
	return known && (isBeacon(message.mmsi()) || CallsForHelp(p.status))
}
