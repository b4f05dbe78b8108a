package remote

import (
	"encoding/base32"
	"encoding/binary"
)

// The id of a vessel that has not been live follows from its MMSI and seat alone, so it is the same in every sector, and no two have the same.
// It has the form of the tracker's, which takes it over when the vessel comes into cover.

var idDigits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// These are each other's inverses, modulo 2³².
const scrambler, unscrambler = 0x9e3779b1, 0x0e8b2f51

// scramble spreads the MMSIs evenly over the blocks.
func scramble(mmsi uint32) uint32 { return mmsi * scrambler }

// The first seats keep the ids that they had when there were no more.
const firstSeats = 16

func idOf(mmsi uint32, seat uint8) string {
	if seat < firstSeats {
		return encodeID(mmsi, seat)
	}
	return encodeID(mmsi, 2*seat)
}

// spareIDOf is for a vessel whose id another vessel's live track has.
func spareIDOf(mmsi uint32, seat uint8) string {
	if seat < firstSeats {
		return encodeID(mmsi, firstSeats+seat)
	}
	return encodeID(mmsi, 2*seat+1)
}

func encodeID(mmsi uint32, last uint8) string {
	var bytes [5]byte
	binary.BigEndian.PutUint32(bytes[:], scramble(mmsi))
	bytes[4] = last
	return idDigits.EncodeToString(bytes[:])
}

// MMSIOf returns that of the remote vessel which would have an id, or 0. The tracker's own ids look like those.
func MMSIOf(id string) uint32 {
	const idLetters = 8
	var bytes [5]byte
	if len(id) != idLetters {
		return 0
	}
	size, err := idDigits.Decode(bytes[:], []byte(id))
	if err != nil || size != len(bytes) {
		return 0
	}
	return binary.BigEndian.Uint32(bytes[:]) * unscrambler
}
