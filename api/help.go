package api

// IsBeacon reports whether an MMSI is that of an AIS-SART, a man overboard beacon or an EPIRB (ITU-R M.585).
func IsBeacon(mmsi uint32) bool {
	kind := mmsi / 1_000_000
	return kind == 970 || kind == 972 || kind == 974
}

// AsksForHelp reports whether a broadcast is a call for help: a beacon's that is no test, or one that says "aground" or "active".
func AsksForHelp(mmsi uint32, status Optional[uint8]) bool {
	const aground, beaconActive, beaconTest = 6, 14, 15
	if IsBeacon(mmsi) {
		return status != Some[uint8](beaconTest)
	}
	return status.Given && (status.Value == aground || status.Value == beaconActive)
}
