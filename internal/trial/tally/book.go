package tally

import (
	"sync"

	"coastpic/api"
	"coastpic/internal/trial/load"
)

// Book is a load's witness that keeps what became of each report of its sites.
type Book struct {
	load.NoWitness
	mutex sync.Mutex
	fates map[Second]map[uint64]fate // by the reports' checksums
}

// fate only ever rises.
type fate uint8

const (
	open fate = iota
	refused
	saved
)

// Sending enters a scan's reports as open.
func (b *Book) Sending(scan *api.Scan) {
	b.enter(scan, func(string) fate { return open })
}

// Answered enters their verdicts.
func (b *Book) Answered(scan *api.Scan, ack *api.Acknowledgement) {
	unsaved := map[string]api.Verdict{}
	for _, refusal := range ack.Refused {
		unsaved[refusal.Label] = refusal.Verdict
	}
	b.enter(scan, func(label string) fate {
		switch verdict, listed := unsaved[label]; {
		case !listed:
			return saved
		case verdict == api.Retry:
			return open
		}
		return refused
	})
}

func (b *Book) enter(scan *api.Scan, fateOf func(label string) fate) {
	sums := make([]uint64, len(scan.Tracks))
	for i := range scan.Tracks {
		sums[i] = checksum(scan.TimeMs, &scan.Tracks[i])
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.fates == nil {
		b.fates = map[Second]map[uint64]fate{}
	}
	second := Second{scan.Site, scan.TimeMs / 1000}
	if b.fates[second] == nil {
		b.fates[second] = make(map[uint64]fate, len(sums))
	}
	fates := b.fates[second]
	for i, sum := range sums {
		fates[sum] = max(fates[sum], fateOf(scan.Tracks[i].Label))
	}
}

// Tally sums the book up, once the load is over.
func (b *Book) Tally() Tally {
	t := Tally{}
	for second, fates := range b.fates {
		var sum Sum
		for checksum, fate := range fates {
			switch fate {
			case saved:
				sum.Saved, sum.Checksum = sum.Saved+1, sum.Checksum+checksum
			case open:
				sum.Open++
			case refused:
			}
		}
		t[second] = sum
	}
	return t
}
