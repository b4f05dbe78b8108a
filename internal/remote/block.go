package remote

import (
	"slices"
	"sync/atomic"

	"coastpic/internal/tracking/columns"
)

// So many blocks have a dozen of 200,000 vessels each. News for one vessel rewrites its block.
const blockKeys = 1 << 14

func keyOf(mmsi uint32) uint16 { return uint16(scramble(mmsi) / (1 << 32 / blockKeys)) }

// Packed is the fixes of the MMSIs with one key, as a snapshot holds them.
type Packed struct {
	Key      uint16
	Count    int
	OldestMs int64
	// Seniority says that the columns end with those of codeSeniority. Release 0.9.0 wrote none.
	Seniority bool
	Columns   []byte
}

type block struct {
	Packed
	// The live pictures may be one turn ahead of the finals.
	drawings [2]atomic.Pointer[drawing]
}

// code lists the columns. Snapshots hold them in this order.
func code(c *columns.Coder, fixes []fix) {
	f, p := &fixes[0], &fixes[0].particulars
	columns.Integers(c, fixes, &f.mmsi, &p.ShipType, &p.LengthM, &p.BeamM, &p.IMO)
	columns.Integers(c, fixes, &f.seat, &f.status.Value)
	columns.Integers(c, fixes, &f.timeMs, &f.fixMs, &f.seenMs)
	columns.Flags(c, fixes, &f.status.Given, &f.headingDeg.Given)
	columns.Numbers(c, fixes, &f.lat, &f.lon, &f.ve, &f.vn, &f.sigmaM, &f.sigmaMps, &f.existence, &f.headingDeg.Value)
	columns.Numbers(c, fixes, &p.ToBowM, &p.ToSternM, &p.ToPortM, &p.ToStarboardM, &p.DraughtM)
	columns.Texts(c, fixes, &f.site, &f.label, &p.Name, &p.CallSign, &p.Destination)
}

func codeSeniority(c *columns.Coder, fixes []fix) {
	columns.Integers(c, fixes, &fixes[0].sinceMs)
	columns.Flags(c, fixes, &fixes[0].superseded)
}

func (p *Packed) code(fixes []fix) func(*columns.Coder) {
	return func(c *columns.Coder) {
		if code(c, fixes); p.Seniority {
			codeSeniority(c, fixes)
		}
	}
}

func pack(fixes []fix) *block {
	b := &block{Packed: Packed{Key: keyOf(fixes[0].mmsi), Count: len(fixes), OldestMs: fixes[0].fixMs, Seniority: true}}
	for i := range fixes {
		b.OldestMs = min(b.OldestMs, fixes[i].fixMs)
	}
	b.Columns = exactly(func(room []byte) []byte { return columns.Append(room, b.code(fixes)) })
	return b
}

// unpack returns the fixes in order of vessel and site, in the room that it is given.
func (b *block) unpack(room []fix) []fix {
	fixes, err := b.read(room)
	if err != nil {
		panic(err) // pack wrote it, and a snapshot has its checksum
	}
	return fixes
}

func (p *Packed) read(room []fix) ([]fix, error) {
	fixes := slices.Grow(room[:0], p.Count)[:p.Count]
	_, err := columns.Read(p.Columns, p.code(fixes))
	for i := 0; i < len(fixes) && !p.Seniority; i++ {
		fixes[i].sinceMs, fixes[i].superseded = 1, false // before any that comes now
	}
	return fixes, err
}
