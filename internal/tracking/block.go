package tracking

// Histories are most of the objects that the allocator makes, and that the collector marks and sweeps. Those that will be replaced
// at the same time can be one object, which also lies in the order in which it is read. There are two such sets for each site:
// its sample, which every scan replaces, and the strands of a review, which the next review does. See journal/speed-core.md.

// storage says where a strand's history lies. It changes no result, and is not saved.
type storage uint8

const (
	lasting       storage = iota // by itself, or in a review's block
	inSampleBlock                // the newest of its site
	justMoved                    // out of that in this step, so that no other memory has it
)

// block is room for some histories.
type block []history

// own is strand.own, into the block while that has room. It reports whether it had.
func (b *block) own(t *strand) bool {
	if len(*b) == 0 || t.owned {
		t.own()
		return false
	}
	(*b)[0] = *t.history
	t.ownAs(&(*b)[0])
	*b = (*b)[1:]
	return true
}

// blockForSample returns room for the strands of the site's sample that go on. A scan that has only some of them gets nil.
func (s *stitcher) blockForSample() block {
	if 4*len(s.heard) <= 3*len(s.site.strands) {
		return nil
	}
	count := 0
	for _, k := range s.continues {
		if k != none && s.site.strands[k].lot >= s.level {
			count++
		}
	}
	return make(block, count)
}

// own is strand.own, for one that has a new report.
func (s *stitcher) own(t *strand) {
	if t.lot < s.level {
		t.own()
	} else if s.block.own(t) {
		t.storage = inSampleBlock
	}
}

// leaveSampleBlock moves a history that stands still out of a block that the scan replaces, since it would keep that alive.
func (s *stitcher) leaveSampleBlock(t *strand) {
	if t.storage == inSampleBlock && s.block != nil {
		t.history, t.storage = new(*t.history), justMoved
	}
}

// isReviewed reports whether a strand's history is about to be copied for a review, and will most likely stand still until the next.
// One that is replaced sooner wastes its room for that long, so a memory's blocks never hold more than twice its histories.
func (e *excerpt) isReviewed(seen *glimpse, nowMs int64) bool {
	if seen.owned || seen.vessel == none || e.roles[seen.vessel] != awake {
		return false
	}
	o := &e.glance.outlines[seen.vessel]
	return o.isLight() && o.dueMs == nowMs && o.steppedMs < nowMs-reviewEveryS*secondMs
}

// blockForReview returns room for those of a site's strands that are reviewed.
func (e *excerpt) blockForReview(number int, nowMs int64) block {
	count := 0
	for _, at := range e.ats[number] {
		if e.isReviewed(&e.glance.glimpses[number][at], nowMs) {
			count++
		}
	}
	return make(block, count)
}
