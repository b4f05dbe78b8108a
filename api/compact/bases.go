package compact

import (
	"slices"

	"coastpic/api"
)

// Bases is the parts that a receiver keeps of one site, in bounded memory. It is for one goroutine at a time.
type Bases struct {
	kept  []keptPart // oldest first
	bytes int
}

type keptPart struct {
	*Part
	root  PartID // of its chain of bases
	bytes int
}

// Decode is [DecodePart], and keeps the part.
func (b *Bases) Decode(data []byte) (*api.Scan, error) {
	// Once a site uses a base it needs no older one of that chain, but for requests that were overtaken.
	const overtakenMs, mostBytes = 3000, 2 << 20
	var base keptPart
	scan, part, err := DecodePart(data, func(id PartID) *Part {
		if at := slices.IndexFunc(b.kept, func(k keptPart) bool { return k.ID == id }); at >= 0 {
			base = b.kept[at]
		}
		return base.Part
	})
	if err != nil {
		return nil, err
	}
	next := keptPart{part, part.ID, part.Bytes()}
	if base.Part != nil {
		next.root = base.root
	}
	b.bytes += next.bytes
	b.kept = slices.DeleteFunc(append(b.kept, next), func(k keptPart) bool {
		spent := b.bytes > mostBytes || base.Part != nil && k.root == base.root && k.TimeMs < base.TimeMs-overtakenMs
		if spent {
			b.bytes -= k.bytes
		}
		return spent
	})
	return scan, nil
}
