package local

// Histories are most of the objects that the allocator makes, and that the collector marks and sweeps. Those that will be replaced
// at the same time can be one object, which also lies in the order in which it is read. There are two such sets for each site:
// its sample, which every scan replaces, and the local tracks of a review, which the next review does. See journal/speed-core.md.

// storage says where a local track's history lies. It changes no result, and is not saved.
type storage uint8

// The places where a history can lie.
const (
	lasting       storage = iota // by itself, or in a review's block
	InSampleBlock                // the newest of its site
	JustMoved                    // out of that in this step, so that no other memory has it
)

// Block is room for some histories.
type Block []History

// Own is local track.own, into the block while that has room. It reports whether it had.
func (b *Block) Own(t *Track) bool {
	if len(*b) == 0 || t.Owned {
		t.Own()
		return false
	}
	(*b)[0] = *t.History
	t.ownAs(&(*b)[0])
	*b = (*b)[1:]
	return true
}
