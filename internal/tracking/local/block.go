package local

// Histories are most of the objects that the allocator makes, and that the collector marks and sweeps. Those that will be replaced
// at the same time can be one object, which also lies in the order in which it is read. Those are the local tracks that
// one scan of a site carries on. See journal/speed-core.md.

// storage says where a local track's history lies. It changes no result, and is not saved.
type storage uint8

// The places where a history can lie.
const (
	lasting   storage = iota // by itself
	InBlock                  // the newest of its site
	JustMoved                // out of that in this step, so that no other memory has it
)

// Block is room for some histories.
type Block []History

// Own is Track.Own, into the block while that has room.
func (b *Block) Own(t *Track) {
	if len(*b) == 0 || t.Owned {
		t.Own()
		return
	}
	(*b)[0] = *t.History
	t.ownAs(&(*b)[0])
	t.Storage, *b = InBlock, (*b)[1:]
}
