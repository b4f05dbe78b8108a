package sector

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
)

// LiveDigest stands for the tracks and the alerts of a cut that is Watched. No final depends on those, so
// replicas compare it too. Unlike Digest, it needs no region's picture to be drawn.
func (c *Cut) LiveDigest() string {
	hash, tracks := sha256.New(), c.tracks()
	var line []byte
	for i := range tracks {
		t := &tracks[i]
		line = binary.LittleEndian.AppendUint32(append(line[:0], t.ID...), t.MMSI)
		line = binary.LittleEndian.AppendUint64(line, uint64(t.Flags))
		for _, numbers := range [][]float64{{t.Lat, t.Lon, t.Ve, t.Vn, t.Existence}, t.Cov[:]} {
			for _, number := range numbers {
				line = binary.LittleEndian.AppendUint64(line, math.Float64bits(number))
			}
		}
		hash.Write(line)
	}
	memory, _ := c.Watch()
	memory.Summarise(hash)
	return hex.EncodeToString(hash.Sum(nil)[:16])
}
