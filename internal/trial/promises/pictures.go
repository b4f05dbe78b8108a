package promises

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/sector"
)

func (n pictureName) String() string {
	return fmt.Sprintf("%s at %d, revision %d", n.region, n.timeMs, n.revision)
}

func (n pictureName) cutMs() int64 { return sector.CutMs(n.timeMs, n.revision) }

// checkContents holds that a version names one revision of one second, and the same bytes from every node.
func (r *record) checkContents(f *findings) {
	type version struct {
		region string
		number int64
	}
	names := map[version]pictureName{}
	checkName := func(number int64, name pictureName) {
		if first, seen := names[version{name.region, number}]; seen && first != name {
			f.broken(OneContent, "version %d is both %v and %v", number, first, name)
		}
		names[version{name.region, number}] = name
	}
	for name, contents := range r.pictures {
		for i, p := range contents {
			f.examined(OneContent, p.sightings)
			checkName(p.version, name)
			if p.claimed != p.digest {
				f.broken(OneContent, "%v came from %s with the digest %.12s, but hashes to %.12s", name, p.from, p.claimed, p.digest)
			} else if first := contents[0]; i > 0 {
				f.broken(OneContent, "%v is %.12s from %s at %d, and %.12s from %s at %d", name, first.digest, first.from, first.atMs, p.digest, p.from, p.atMs)
			}
		}
	}
	for _, s := range r.streams {
		for _, got := range s.frames {
			checkName(got.Version, pictureName{got.Region, got.TimeMs, got.Revision})
		}
	}
}

// denial is a question about the past to which a node answered that there is no such picture.
type denial struct {
	pictureName
	node    string
	askedMs int64
}

func (r *record) denied(d denial) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.denials = append(r.denials, d)
}

// checkDenials lets a node lack only a picture that was served so lately that it may not have come there yet.
func (r *record) checkDenials(f *findings) {
	for _, d := range r.denials {
		for _, p := range r.pictures[pictureName{d.region, d.timeMs, 0}] {
			if d.askedMs-p.atMs > overdueMs {
				f.broken(OneContent, "%s said at %d that there is no %v, which %s had served", d.node, d.askedMs, d.pictureName, p.from)
			}
		}
	}
}

func (r *record) checkOrder(f *findings) {
	for console, s := range r.streams {
		f.examined(NeverBack, len(s.frames))
		held, revisions := map[string]int64{}, map[pictureName]int{}
		for _, got := range s.frames {
			second := pictureName{region: got.Region, timeMs: got.TimeMs}
			if before, seen := revisions[second]; seen && got.Revision <= before {
				f.broken(NeverBack, "console %d held revision %d of %s at %d, and got revision %d", console, before, got.Region, got.TimeMs, got.Revision)
			}
			revisions[second] = got.Revision
			if got.Version <= held[got.Region] {
				f.broken(NeverBack, "console %d held version %d of %s, and at %d got %d", console, held[got.Region], got.Region, got.atMs, got.Version)
			}
			held[got.Region] = got.Version
		}
	}
}

// scansInOrder returns each site's, in order of time.
func (r *record) scansInOrder() [][]*scan {
	scans := make([][]*scan, len(r.scans))
	for site, byTime := range r.scans {
		scans[site] = slices.SortedFunc(maps.Values(byTime), func(a, b *scan) int { return cmp.Compare(a.timeMs, b.timeMs) })
	}
	return scans
}

// checkSources holds each picture's sources against the exports, once all of those have been entered.
func (r *record) checkSources(f *findings) {
	scans := r.scansInOrder()
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, contents := range r.pictures {
		for _, p := range contents {
			workers.Go(func() error {
				then, own := r.layoutOf(p.pictureName), r.sectorOf(p.pictureName)
				p.checkSources(r.shelf.take(p.sources), scans, func(one *report) bool {
					home := then.Regions[one.home].Sector
					return home == own || p.revision == sector.FinalRevision && !slices.Contains(p.unheard, then.Sectors[home].ID)
				}, f)
				return nil
			})
		}
	}
	_ = workers.Wait() // none fails
}

func (p *picture) checkSources(sources []source, scans [][]*scan, isOwed func(*report) bool, f *findings) {
	f.examined(NoneRefusedMerged, len(sources))
	f.examined(NothingLeftOut, len(sources))
	listed := make(map[source]bool, len(sources))
	for _, one := range sources {
		if one.site < 0 || one.ageMs < 0 {
			f.broken(NoneRefusedMerged, "%v lists a site that the coast lacks, or a report from after its time", p.pictureName)
			continue
		}
		own, timeMs := scans[one.site], p.timeMs-int64(one.ageMs)
		at, sent := slices.BinarySearchFunc(own, timeMs, func(s *scan, timeMs int64) int { return cmp.Compare(s.timeMs, timeMs) })
		if !sent || !own[at].counts(one.label) {
			f.broken(NoneRefusedMerged, "%v lists a report of %d that was not accepted", p.pictureName, timeMs)
			continue
		}
		if listed[one] {
			f.broken(NoneTwice, "%v lists a report of %v twice", p.pictureName, own[at])
		}
		listed[one] = true
		if newer := p.passedOver(one.label, own[at+1:], isOwed); newer != nil {
			f.broken(NothingLeftOut, "%v lists a report of %v, though that label's report of %d was saved", p.pictureName, own[at], newer.timeMs)
		}
	}
}

// passedOver returns a scan with a report that the picture had to prefer: any that was accepted, for a
// final, and otherwise one that was acknowledged before the second in which the picture was cut. Those that
// another sector accepted are owed only to a final that does not list it as unheard.
func (p *picture) passedOver(label uint64, later []*scan, isOwed func(*report) bool) *scan {
	for _, s := range later {
		if s.timeMs > p.timeMs {
			break
		}
		for _, one := range s.labelled(label) {
			saved := s.timeMs+int64(one.savedMs) < p.timeMs+1000*int64(p.revision)
			logged := s.timeMs+int64(one.loggedMs) < sector.CutMs(p.timeMs, p.revision) // or else see judgeStamps
			due := saved && logged || p.revision == sector.FinalRevision && one.accepted > 0
			if due && isOwed(&one) {
				return s
			}
		}
	}
	return nil
}
