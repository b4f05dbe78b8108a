package stitch

import (
	"math/bits"
	"slices"
	"sort"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/radix"
	"coastpic/internal/tracking/scan"
)

// unread returns those of one site's batches whose scans are new or have grown, and the counts to remember.
// To read a part of a scan again does no harm.
func unread(batches []*scan.Batch, read []local.ScanCount, closedMs int64) (news []*scan.Batch, counts []local.ScanCount) {
	for len(batches) > 0 {
		scan, parts := local.ScanCount{TimeMs: batches[0].TimeMs}, 0
		for ; parts < len(batches) && batches[parts].TimeMs == scan.TimeMs; parts++ {
			scan.Reports += len(batches[parts].Keys)
		}
		for len(read) > 0 && read[0].TimeMs < scan.TimeMs {
			read = read[1:]
		}
		if len(read) == 0 || read[0] != scan {
			news = append(news, batches[:parts]...)
		}
		if scan.TimeMs > closedMs {
			counts = append(counts, scan)
		}
		batches = batches[parts:]
	}
	return news, counts
}

// hear appends each label's newest report among one site's batches, which are in order of time. The list is in order of key.
// How the reports were batched does not matter.
func hear(list []local.Heard, batches []*scan.Batch, order *[]radix.Item) []local.Heard {
	if len(batches) == 1 {
		batch := batches[0]
		list, readings := slices.Grow(list, len(batch.Keys)), batch.AllReadings()
		for at, key := range batch.Keys {
			list = list[:len(list)+1]
			h := &list[len(list)-1]
			h.Key, h.Batch, h.Report, h.At, h.FirstMs, h.PreviousMs = key, batch, &readings[at], at, batch.TimeMs, 0
			h.Overtaken = false
		}
		return list
	}
	// A report's place is that of its batch, above its own in the batch.
	longest, count := 0, 0
	for _, batch := range batches {
		longest, count = max(longest, len(batch.Keys)), count+len(batch.Keys)
	}
	shift, items := bits.Len(uint(longest)), slices.Grow((*order)[:0], 2*count)
	for k, batch := range batches {
		for at, key := range batch.Keys {
			items = append(items, radix.Item{Key: uint64(key), Place: k<<shift | at})
		}
	}
	radix.Sort(items)
	*order, list = items, slices.Grow(list, longest+longest/4)
	for _, item := range items {
		batch, at := batches[item.Place>>shift], item.Place&(1<<shift-1)
		if last := len(list) - 1; last >= 0 && list[last].Key == scan.Key(item.Key) {
			list[last].Batch, list[last].Report, list[last].At, list[last].PreviousMs = batch, batch.Reading(at), at, list[last].Batch.TimeMs
		} else {
			list = append(list, local.Heard{Key: scan.Key(item.Key), Batch: batch, Report: batch.Reading(at), At: at, FirstMs: batch.TimeMs})
		}
	}
	return list
}

// withoutOvertaken drops the late reports whose labels have a newer one among the batches up to a time. The local tracks cannot
// tell: that report's may have had two other labels since.
func withoutOvertaken(list []local.Heard, batches []*scan.Batch, throughMs int64) []local.Heard {
	oldestMs := throughMs
	for i := range list {
		oldestMs = min(oldestMs, list[i].Batch.TimeMs)
	}
	if oldestMs == throughMs {
		return list
	}
	for _, batch := range batches {
		if batch.TimeMs <= oldestMs || batch.TimeMs > throughMs {
			continue
		}
		for _, key := range batch.Keys {
			at := sort.Search(len(list), func(i int) bool { return list[i].Key >= key })
			if at < len(list) && list[at].Key == key && list[at].Batch.TimeMs < batch.TimeMs {
				list[at].Overtaken = true
			}
		}
	}
	return slices.DeleteFunc(list, func(h local.Heard) bool { return h.Overtaken })
}

// newestOf shortens a list to its newest reports, and keeps their order. A live step may read ten seconds of a
// site at once, and would otherwise have ten times the work if every label in them were new.
func newestOf(list []local.Heard, most int) []local.Heard {
	if len(list) <= most {
		return list
	}
	times := make([]int64, len(list))
	for i := range list {
		times[i] = list[i].Batch.TimeMs
	}
	slices.Sort(times)
	oldestMs := times[len(times)-most]
	newer, _ := slices.BinarySearch(times, oldestMs+1)
	roomForOldest, kept := most-(len(times)-newer), list[:0]
	for _, h := range list {
		if h.Batch.TimeMs > oldestMs {
			kept = append(kept, h)
		} else if h.Batch.TimeMs == oldestMs && roomForOldest > 0 {
			kept, roomForOldest = append(kept, h), roomForOldest-1
		}
	}
	return kept
}
