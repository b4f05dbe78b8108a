package alerts

import "coastpic/api"

// beacons names the devices whose MMSIs begin with these digits (ITU-R M.585).
var beacons = map[uint32]string{
	970: "A search and rescue transmitter (AIS-SART)",
	972: "A man overboard beacon",
	974: "An emergency beacon (EPIRB)",
}

// detectDistress asks for no proof: one report is enough, however doubtful its track.
func detectDistress(s *scene) {
	for i := range s.tracks {
		if rank, what := distressOf(&s.tracks[i], &s.vessels[i]); rank != 0 {
			s.hold(about(api.AlertDistress, s.tracks[i].ID), 0, s.position(i), func() api.Alert { return reason(rank, "%s.", what) })
		}
	}
}

func distressOf(t *api.Track, v *vessel) (api.Rank, string) {
	beacon, isBeacon := beacons[t.MMSI/1_000_000]
	switch {
	case isBeacon && hasStatus(t, statusBeaconTest):
		return 0, ""
	case isBeacon:
		return api.Emergency, beacon + " is active, MMSI " + formatMMSI(t.MMSI)
	case hasStatus(t, statusAground):
		return api.Emergency, v.name() + " broadcasts that it is aground"
	case hasStatus(t, statusNotUnderCommand) && v.WasUnderCommand: // ships that drift while they wait for a berth say so for days
		return api.Warning, v.name() + " broadcasts that it is no longer under command"
	case hasStatus(t, statusBeaconActive), t.Flags&api.Distress != 0:
		return api.Emergency, v.name() + " broadcasts that it is in distress"
	}
	return 0, ""
}
