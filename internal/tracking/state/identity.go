package state

import "coastpic/api"

// Identity is what a vessel says, or last said, of itself.
type Identity struct {
	MMSI        uint32
	Particulars *api.Particulars
	Heading     api.Optional[float64]
	Status      api.Optional[uint8]
	StatusFrom  int32 // one more than the number of the last site to give that status, or 0
	// A receiver has given it this MMSI from the first time to the second. Both are 0 if none has.
	HeardFromMs, HeardUntilMs int64
	Dark                      bool
	// Overdue means that it is Dark only because its broadcast is late, and that no radar or camera has measured it since that was due.
	// The tracker then trusts the old fix as little as a dark vessel's, but nothing shows that the transponder is off.
	Overdue  bool
	Conflict bool // another vessel broadcasts its MMSI too
}

// IsSteady reports whether a receiver has given the vessel its MMSI for SteadyMs.
func (i *Identity) IsSteady() bool { return i.HeardUntilMs-i.HeardFromMs >= SteadyMs }

// InDistress reports whether the vessel calls for help. A beacon that is only being tested says so by its status.
func (i *Identity) InDistress() bool {
	const active, test = 14, 15
	return i.Status == api.Some[uint8](active) || IsBeacon(i.MMSI) && i.Status != api.Some[uint8](test)
}

// SteadyMs is how long a receiver must have given a vessel its MMSI, for it to keep that when its broadcast stops.
const SteadyMs = 5000

// IsBeacon reports whether an MMSI is that of a search and rescue transponder, a man overboard, or an emergency beacon.
func IsBeacon(mmsi uint32) bool {
	prefix := mmsi / 1_000_000
	return prefix == 970 || prefix == 972 || prefix == 974
}

// IsCall reports whether a status asks for help.
func IsCall(status api.Optional[uint8]) bool {
	const aground, active = 6, 14
	return status.Given && (status.Value == aground || status.Value == active)
}

// MixedUpM is the distance within which two tracks that give one MMSI are not taken for two vessels that use it.
const MixedUpM = 200
