// Package promises records what a cluster's sites and consoles send and get, and holds the record
// against each promise in docs/promises.md. It knows the cluster only through its public interface,
// and nothing of the faults that strike it.
//
// The full coast sends 7 million reports a minute, so the record keeps hashes where they suffice.
package promises

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
)

// never is the time of what has not happened.
const never = math.MaxInt32

var hashSeed = maphash.MakeSeed()

// record is the evidence of one run. Its methods are for any goroutine.
type record struct {
	layout         *coast.Layout
	startMs, endMs int64
	changes        []api.Changes // by sector, once the load is over
	voyages        voyages       // for the one goroutine that is told the truth
	logbook        *logbook
	shelf          *shelf
	revoked        *revocations

	mutex    sync.Mutex
	scans    []map[int64]*scan // by site, then by time
	streams  map[int]*stream   // by console
	pictures map[pictureName][]*picture
	stored   []*picture // those that came without their sources
	drawings []drawing
	calls    map[uint32]call      // by MMSI
	fixes    map[uint32][]lateFix // by MMSI, with an entry for each of which one was sent
	exports  []freshExport
	denials  []denial
	trails   []trail

	reportedLive map[uint32]bool // the MMSIs of the reports that were no late fixes
	// doubtsMs has, by second, how far the answers in it said that the log's clock may be behind.
	doubtsMs map[int64]int64
	aheadMs  map[int64]int64 // as in Result
	retries  map[retry]int   // reports
	// revisionsDue has, for each revision that late reports call for, when the first of them was acknowledged.
	revisionsDue map[pictureName]int64
}

// scan is all that was sent for one site and time, in however many parts and attempts.
type scan struct {
	site   string
	timeMs int64

	mutex          sync.Mutex
	reports        []report // in order of label, then of value
	calledAccepted int      // summed over the answers
	soundRefusedMs int64    // when a sound report was first called invalid, or 0
	wrongAnswer    string   // the last that could be seen to be wrong at once
	// abroad gives, by label, the region of each sure report that lies outside its site's sector.
	abroad map[uint64]string
}

// report is one identity with one set of values. Its times run from its scan's.
type report struct {
	label uint64
	value uint32

	sentMs    int32 // first
	savedMs   int32 // the first answer that said so
	refusedMs int32 // the first answer that said so
	loggedMs  int32 // as accepted
	refusal   refusal
	sure      bool // that its vessel exists
	broadcast bool // it has an MMSI, and is an AIS receiver's

	home uint16 // the region whose export has it as accepted
	// How many lines of the exports give it as accepted, and as late.
	accepted, late uint8
}

type refusal uint8

const (
	notRefused refusal = iota
	refusedInvalid
	refusedConflict
	refusedLate
)

var refusals = map[api.Verdict]refusal{api.Invalid: refusedInvalid, api.Conflict: refusedConflict, api.Late: refusedLate}

// retry is a reason for which a node asked for reports again, in one second.
type retry struct {
	timeMs int64
	reason string
}

// frame is one picture's arrival at a console.
type frame struct {
	compact.Header
	atMs int64
}

type pictureName struct {
	region   string
	timeMs   int64
	revision int
}

// picture is one content that was served under a name.
type picture struct {
	pictureName
	version         int64
	digest, claimed string // as computed here, and as it came
	from            string // where it first came from
	atMs            int64  // when
	sightings       int
	sources         shelved
	tracks          []track
	renamings       []renaming
	unheard         []string
	fixed           []fixedTrack
}

type source struct {
	label uint64
	ageMs int32 // before the picture's time
	site  int32 // -1 if the coast has none of that name
}

func newRecord(layout *coast.Layout, startMs int64, shelf *shelf) *record {
	r := &record{
		layout: layout, startMs: startMs, logbook: newLogbook(), shelf: shelf, revoked: &revocations{refused: map[attempt]bool{}},
		streams: map[int]*stream{}, pictures: map[pictureName][]*picture{},
		calls: map[uint32]call{}, fixes: map[uint32][]lateFix{}, doubtsMs: map[int64]int64{}, aheadMs: map[int64]int64{},
		retries: map[retry]int{}, revisionsDue: map[pictureName]int64{}, reportedLive: map[uint32]bool{},
	}
	for range layout.Coast.Sites {
		r.scans = append(r.scans, map[int64]*scan{})
	}
	return r
}

func identify(sent *api.Report) report {
	var room [256]byte
	values, _ := sent.AppendBinary(room[:0]) // it cannot fail
	return report{label: maphash.String(hashSeed, sent.Label), value: uint32(maphash.Bytes(hashSeed, values))}
}

func inOrder(a, b report) int {
	return cmp.Or(cmp.Compare(a.label, b.label), cmp.Compare(a.value, b.value))
}

// find returns the report that has this one's label and values, or nil.
func (s *scan) find(sent *api.Report) *report {
	if at, found := slices.BinarySearchFunc(s.reports, identify(sent), inOrder); found {
		return &s.reports[at]
	}
	return nil
}

// labelled returns the reports with a label: one, unless it was sent again with other values.
func (s *scan) labelled(label uint64) []report {
	from, _ := slices.BinarySearchFunc(s.reports, report{label: label}, inOrder)
	to := from
	for to < len(s.reports) && s.reports[to].label == label {
		to++
	}
	return s.reports[from:to]
}

// scanOf returns nil for a site that is not the coast's.
func (r *record) scanOf(site string, timeMs int64) *scan {
	index, known := r.layout.SiteIndex(site)
	if !known {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.scans[index][timeMs] == nil {
		r.scans[index][timeMs] = &scan{site: site, timeMs: timeMs}
	}
	return r.scans[index][timeMs]
}

func (r *record) sending(sent *api.Scan, atMs int64) {
	s := r.scanOf(sent.Site, sent.TimeMs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var fresh []report
	var live []uint32
	site, _ := r.layout.SiteIndex(sent.Site)
	for i := range sent.Tracks {
		track := &sent.Tracks[i]
		if s.find(track) != nil {
			continue
		}
		if r.isLateFix(sent.Site, track) {
			r.expectFix(track.MMSI)
		} else if track.MMSI != 0 {
			live = append(live, track.MMSI)
		}
		one := identify(track)
		one.sentMs, one.savedMs, one.refusedMs = int32(atMs-s.timeMs), never, never
		one.sure = track.Existence >= sureExistence
		one.broadcast = track.MMSI != 0 && r.layout.Coast.Sites[site].Kind == coast.AIS
		if one.sure && len(r.layout.Sectors) > 1 {
			s.noteWaters(one.label, r.layout.Regions[r.layout.Locate(track.Lat, track.Lon)], r.homeOf(site))
		}
		fresh = append(fresh, one)
	}
	r.noteLive(live)
	s.reports = slices.Concat(s.reports, fresh)
	slices.SortFunc(s.reports, inOrder)
}

func (r *record) answered(sent *api.Scan, ack *api.Acknowledgement, atMs int64) {
	unsaved := make(map[string]api.Verdict, len(ack.Refused))
	r.mutex.Lock()
	if ack.ClockDoubtMs > 0 {
		r.doubtsMs[atMs/1000] = max(r.doubtsMs[atMs/1000], ack.ClockDoubtMs)
	}
	for _, refused := range ack.Refused {
		if unsaved[refused.Label] = refused.Verdict; refused.Verdict == api.Retry {
			r.retries[retry{atMs / 1000 * 1000, refused.Reason}]++
		}
	}
	r.mutex.Unlock()
	s := r.scanOf(sent.Site, sent.TimeMs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.checkAnswer(s, sent, ack, unsaved, atMs)
	s.calledAccepted += ack.Counts.Accepted
	afterMs := int32(atMs - s.timeMs)
	for i := range sent.Tracks {
		one := s.find(&sent.Tracks[i])
		if verdict, listed := unsaved[sent.Tracks[i].Label]; !listed {
			one.savedMs = min(one.savedMs, afterMs)
		} else if refusals[verdict] > one.refusal {
			one.refusal, one.refusedMs = refusals[verdict], afterMs
		}
	}
}

func (r *record) watching(console int, box coast.Bounds, revisions bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[console] = &stream{box: box, revisions: revisions}
}

func (r *record) shown(console int, header compact.Header, atMs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[console].frames = append(r.streams[console].frames, frame{header, atMs})
}

// served notes a whole picture, and reports whether its content is new.
func (r *record) served(got *api.Picture, from string, atMs int64) bool {
	if got.Stored {
		r.keepStored(got, from)
		return false
	}
	sealed := *got
	sealed.Seal()
	name := pictureName{got.Region, got.TimeMs, got.Revision}
	p := &picture{pictureName: name, version: got.Version, digest: sealed.Digest, claimed: got.Digest, from: from, atMs: atMs, sightings: 1, unheard: got.Unheard}
	r.mutex.Lock()
	for _, known := range r.pictures[name] {
		if known.digest == p.digest && known.claimed == p.claimed {
			known.sightings++
			r.mutex.Unlock()
			return false
		}
	}
	r.pictures[name], p.fixed = append(r.pictures[name], p), r.fixedTracksOf(got)
	r.mutex.Unlock()
	p.sources = r.shelf.put(r.sourcesOf(got))
	p.tracks, p.renamings = tracksOf(got)
	return true
}

func (r *record) sourcesOf(got *api.Picture) (sources []source) {
	for i := range got.Tracks {
		for _, listed := range got.Tracks[i].Sources {
			site, known := r.layout.SiteIndex(listed.Site)
			if !known {
				site = -1
			}
			sources = append(sources, source{maphash.String(hashSeed, listed.Label), int32(got.TimeMs - listed.TimeMs), int32(site)})
		}
	}
	return sources
}
