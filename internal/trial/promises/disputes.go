package promises

import "slices"

// disputeNoticedMs is how long replicas may take to compare their digests. They publish a picture before they do.
const disputeNoticedMs = 2000

// checkDisputes holds that once two contents of a region's picture have been served, no later cut is served with two. So it
// means something only beside a replica that miscomputes, which breaks OneContent with its first wrong picture.
func (r *record) checkDisputes(f *findings) {
	differing := map[string][]*picture{} // by region: each content but the first
	for name, contents := range r.pictures {
		if len(contents) > 1 {
			differing[name.region] = append(differing[name.region], contents[1:]...)
		}
	}
	for _, all := range differing {
		first := slices.MinFunc(all, func(a, b *picture) int { return int(a.cutMs() - b.cutMs()) })
		f.examined(DisputesUnserved, len(all))
		for _, p := range all {
			if p.cutMs() > first.cutMs()+disputeNoticedMs {
				f.broken(DisputesUnserved, "%v came with two contents, %d ms after %v did", p.pictureName, p.cutMs()-first.cutMs(), first.pictureName)
			}
		}
	}
}
