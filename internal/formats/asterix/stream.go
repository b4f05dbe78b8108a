package asterix

import "slices"

// A stream has no mark between its blocks, and any three bytes pass for a header. One that is joined within a block, or that
// loses a byte, would be read from a wrong place for ever. So whatever is not a sound block of tracks is searched for one.

// ScanBlocks is a [bufio.SplitFunc] that cuts a stream or a datagram into data blocks.
// What lies before the place where a stream is picked up again is one frame, which Read refuses.
func ScanBlocks(data []byte, atEOF bool) (advance int, block []byte, err error) {
	block = wholeBlock(data)
	if holdsTracks(block) {
		return len(block), block, nil
	}
	searched := data
	if block != nil {
		searched = block
	}
	for at := 1; at < len(searched); at++ {
		if beginsTracks(data[at:]) {
			return at, data[:at], nil
		}
	}
	if block == nil && atEOF && len(data) > 0 {
		block = data
	}
	return len(block), block, nil
}

// wholeBlock returns as much as the header at the start of data claims, or nil if that has not all come.
func wholeBlock(data []byte) []byte {
	if len(data) < headerBytes || blockLength(data) > len(data) {
		return nil
	}
	return data[:max(blockLength(data), headerBytes)] // Read refuses one that is shorter than its header
}

func holdsTracks(block []byte) bool {
	if len(block) <= headerBytes || !OfTargets(block) {
		return false
	}
	records, err := Split(block)
	return err == nil && !slices.ContainsFunc(records, func(r Record) bool { return r[Source] == nil || block[0] == Category && r[TrackNumber] == nil })
}

// beginsTracks reports whether data begins with a block of tracks, from which the lengths lead on to another.
// Blocks of other categories may lie between them.
func beginsTracks(data []byte) bool {
	const mostBetween = 256
	block := wholeBlock(data)
	if !holdsTracks(block) {
		return false
	}
	for range mostBetween + 1 {
		data = data[len(block):]
		if block = wholeBlock(data); block == nil || OfTargets(block) {
			break
		}
	}
	return holdsTracks(block)
}

// OfTargets reports whether a block is of a category whose targets are read.
func OfTargets(block []byte) bool {
	return len(block) > 0 && (block[0] == Category || block[0] == radarTracks || block[0] == surfaceTracks)
}

// Foreign reports whether a block is neither of tracks nor of the state of a tracker or its sensors.
func Foreign(block []byte) bool {
	const sensorStatus, serviceStatus, olderRadarService = 63, 65, 2
	return len(block) == 0 || !OfTargets(block) && !slices.Contains([]byte{sensorStatus, serviceStatus, radarService, olderRadarService}, block[0])
}
