package scan

import (
	"cmp"
	"slices"
	"sync"
)

// OpenScans finds reports among one site's batches. Most sites have a batch or two a second, and those are searched in
// turn. A receiver that posts each message as it comes has thousands, so its reports are indexed, once for a step.
type OpenScans struct {
	Batches []*Batch // in order of time
	index   func() []indexed
}

// mostSearched batches are searched without an index. It changes no result.
const mostSearched = 32

// indexed is where one report is. A list of them is in order of key, and then of batch.
type indexed struct {
	key       Key
	batch, at int32
}

func (a indexed) compare(b indexed) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.batch, b.batch))
}

// OpenScansOf leaves out the batches up to a final. A live step gets only some of those, and the final memory has the newest.
func OpenScansOf(batches []*Batch, sites int, finalMs int64) []OpenScans {
	all := make([]OpenScans, sites)
	for site, own := range BySite(batches, sites) {
		own = slices.DeleteFunc(own, func(b *Batch) bool { return b.TimeMs <= finalMs })
		all[site] = OpenScans{own, sync.OnceValue(func() []indexed { return indexOf(own) })}
	}
	return all
}

// BySite sorts batches by site, and each site's by time.
func BySite(batches []*Batch, sites int) [][]*Batch {
	batches = slices.Clone(batches)
	slices.SortFunc(batches, func(a, b *Batch) int { return cmp.Or(a.Site-b.Site, cmp.Compare(a.TimeMs, b.TimeMs)) })
	own := make([][]*Batch, sites)
	for len(batches) > 0 {
		count := 1
		for count < len(batches) && batches[count].Site == batches[0].Site {
			count++
		}
		own[batches[0].Site], batches = batches[:count], batches[count:]
	}
	return own
}

func indexOf(batches []*Batch) (index []indexed) {
	for k, batch := range batches {
		for at, key := range batch.Keys {
			index = append(index, indexed{key, int32(k), int32(at)})
		}
	}
	slices.SortFunc(index, indexed.compare)
	return index
}

// Newest returns the batch and the place of a key's newest report among the first so many batches, or nil.
func (o OpenScans) Newest(key Key, among int) (_ *Batch, at int) {
	if among > mostSearched {
		index := o.index()
		end, _ := slices.BinarySearchFunc(index, indexed{key: key, batch: int32(among)}, indexed.compare)
		if end == 0 || index[end-1].key != key {
			return nil, 0
		}
		return o.Batches[index[end-1].batch], int(index[end-1].at)
	}
	for _, batch := range slices.Backward(o.Batches[:among]) {
		if at, found := slices.BinarySearch(batch.Keys, key); found {
			return batch, at
		}
	}
	return nil, 0
}
