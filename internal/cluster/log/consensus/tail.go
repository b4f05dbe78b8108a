package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// tail is the end of a log, in memory: every entry that may not be on the disk, and those of the last moments.
type tail []*pb.Entry

// put ends the tail with entries, in place of any at or after the first one's index.
func (t *tail) put(entries []*pb.Entry) {
	kept := len(*t) - len(t.from(entries[0].GetIndex()))
	*t = append((*t)[:kept], entries...)
}

// from returns the entries at or after an index.
func (t tail) from(index uint64) []*pb.Entry {
	if len(t) == 0 || index <= t[0].GetIndex() {
		return t
	}
	return t[min(index-t[0].GetIndex(), uint64(len(t))):]
}

func (t *tail) dropThrough(index uint64) {
	kept := t.from(index + 1)
	clear((*t)[:len(*t)-len(kept)])
	*t = kept
}

// Cached returns the entries from one index up to, but without, another, as Disk does. It returns none if
// the first is not in memory.
func (g *Group) Cached(from, to, maxBytes uint64) (entries []*pb.Entry) {
	cached := g.tail.from(from)
	if len(cached) == 0 || cached[0].GetIndex() != from {
		return nil
	}
	var bytes uint64
	for _, e := range cached[:to-from] {
		entries = append(entries, e)
		if bytes += uint64(len(e.Data)); bytes >= maxBytes {
			break
		}
	}
	return entries
}
