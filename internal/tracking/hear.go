package tracking

import (
	"cmp"
	"slices"
	"strings"

	"coastpic/internal/tracking/associate"
)

// hearing finds each label's newest report among one site's batches. Revision 0 goes through eleven
// seconds of them, so this is done on a list that is small enough to stay in the cache.
type hearing struct{ heard, fresh []heard }

// heard is one label, so far.
type heard struct {
	key           Key
	timeMs        int64
	since         int32 // for a new label, the batch of its first report
	gapMs         int32
	known         int32 // its place among the memory's labels, or none
	batch, report int32 // its newest; batch is none if that is the memory's
}

const none = -1

// hear brings the site's labels up to date with some batches, which are in order of time.
func (h *hearing) hear(site *SiteMemory, batches []*Batch) {
	h.heard = slices.Grow(h.heard[:0], len(site.Labels))[:len(site.Labels)]
	for k := range site.Labels {
		from, to := &site.Labels[k], &h.heard[k]
		to.key, to.timeMs, to.gapMs, to.known, to.batch = from.Key, from.TimeMs, from.GapMs, int32(k), none
	}
	for b, batch := range batches {
		if site.NewestMs != 0 && site.NewestMs < batch.TimeMs {
			site.GapMs = usualGap(site.GapMs, min(batch.TimeMs-site.NewestMs, slowestScanMs))
		}
		site.NewestMs = max(site.NewestMs, batch.TimeMs) // a handed report is older
		h.take(batch, int32(b))
		// The parts of one scan are taken in together, or a scan in many parts would be quadratic.
		if b+1 == len(batches) || batches[b+1].TimeMs != batch.TimeMs {
			h.insertFresh()
		}
	}
}

// take notes a batch's reports, and puts its new labels aside.
func (h *hearing) take(batch *Batch, b int32) {
	rest, timeMs := h.heard, batch.TimeMs
	for k, key := range batch.Keys {
		if len(rest) > 0 && rest[0].key < key {
			rest = skipTo(rest, key)
		}
		if len(rest) == 0 || rest[0].key != key {
			h.fresh = append(h.fresh, heard{key: key, timeMs: timeMs, since: b, known: none, batch: b, report: int32(k)})
			continue
		}
		l := &rest[0]
		l.gapMs = usualGap(l.gapMs, min(timeMs-l.timeMs, mooredBroadcastMs))
		l.timeMs, l.batch, l.report, rest = timeMs, b, int32(k), rest[1:]
	}
}

// skipTo drops the labels below a key. It is mostly one or two, but can be thousands.
func skipTo(labels []heard, key Key) []heard {
	for len(labels) > 0 && labels[0].key < key {
		stride := 1
		for 2*stride < len(labels) && labels[2*stride-1].key < key {
			stride *= 2
		}
		labels = labels[stride:]
	}
	return labels
}

func (h *hearing) insertFresh() {
	fresh, old := h.fresh, len(h.heard)
	slices.SortFunc(fresh, func(a, b heard) int { return cmp.Compare(a.key, b.key) })
	h.heard, h.fresh = append(h.heard, fresh...), fresh[:0]
	for to := len(h.heard) - 1; len(fresh) > 0; to-- {
		if last := len(fresh) - 1; old > 0 && h.heard[old-1].key > fresh[last].key {
			old--
			h.heard[to] = h.heard[old]
		} else {
			h.heard[to], fresh = fresh[last], fresh[:last]
		}
	}
}

func (h *heard) write(to *LabelMemory, known []LabelMemory, batches []*Batch) {
	if h.known != none {
		*to = known[h.known]
	} else {
		long := strings.Clone(batches[h.batch].longLabel(int(h.report))) // or it would keep all of its batch's alive
		*to = LabelMemory{Key: h.key, LongLabel: long, SinceMs: batches[h.since].TimeMs, Link: associate.Link{Group: associate.None}}
	}
	if h.batch != none {
		batch := batches[h.batch]
		to.Report, to.Particulars, to.TimeMs, to.GapMs = &batch.readings[h.report], batch.particularsOf(int(h.report)), h.timeMs, h.gapMs
	}
}
