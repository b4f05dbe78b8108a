package api

// IsBeacon reports whether an MMSI is that of an AIS-SART, a man overboard beacon or an EPIRB (ITU-R M.585).
func IsBeacon(mmsi uint32) bool {
	kind := mmsi / 1_000_000
	return kind == 970 || kind == 972 || kind == 974
}

// The navigational statuses of AIS that decide whether a broadcast asks for help.
const aground, beaconActive, beaconTest = 6, 14, 15

// AsksForHelp reports whether a broadcast is a call for help: a beacon's that is no test, or one that says "aground" or "active".
// Every input and output asks this, whatever the broadcast's format, age or verdict.
func AsksForHelp(mmsi uint32, status Optional[uint8]) bool {
	if IsBeacon(mmsi) {
		return status != Some[uint8](beaconTest)
	}
	return status.Given && (status.Value == aground || status.Value == beaconActive)
}

// AsCall returns a report that AsksForHelp as one of a scan's calls, for when its position, of some age, cannot be shown.
func (r *Report) AsCall(positionAgeMs int64) Call {
	call := Call{Kind: BeaconCall, MMSI: r.MMSI, Lat: Some(r.Lat), Lon: Some(r.Lon), PositionAgeMs: max(0, positionAgeMs)}
	if r.Status == Some[uint8](aground) && !IsBeacon(r.MMSI) {
		call.Kind = AgroundCall
	}
	call.tidy()
	return call
}
