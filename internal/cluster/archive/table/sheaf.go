package table

import (
	"fmt"

	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
)

// sheaf is some scans of one site, unpacked. It is small enough for the processor's cache, and its lists are used again.
type sheaf struct {
	scans   []gatheredScan
	records []sector.Record
	order   []position // of the reports that are still to be written

	labels  []label // in the order that they were first seen
	byLabel map[string]int32
	labelOf []int32 // each report's, scan by scan
	room    []position
}

// position names one report among a sheaf's scans.
type position struct{ scan, place int32 }

type label struct {
	text     string
	rows     int32 // and once they are being ordered, where its next one goes
	follower int32 // the label that last came after it
}

// open takes the next scans in place of the last.
func (s *sheaf) open(scans []gatheredScan) error {
	s.close()
	s.scans = scans
	for _, scan := range scans {
		record, err := packed.Open(scan.record)
		if err != nil || record.Reports() != scan.reports {
			return fmt.Errorf("record %d has changed in memory: %w", scan.sequence, errOtherRows)
		}
		s.records = append(s.records, record)
	}
	s.sort()
	return nil
}

func (s *sheaf) close() {
	for _, record := range s.records {
		packed.Recycle(record)
	}
	clear(s.records)
	s.scans, s.records = nil, s.records[:0]
}

// sort orders the reports so that those of one label, which are much alike, lie together. It is a counting sort.
func (s *sheaf) sort() {
	clear(s.byLabel)
	s.labels, s.labelOf = s.labels[:0], s.labelOf[:0]
	var previous int32
	for _, record := range s.records {
		for i := range record.Scan.Tracks {
			previous = s.count(record.Scan.Tracks[i].Label, previous)
			s.labelOf = append(s.labelOf, previous)
		}
	}
	var end int32
	for i := range s.labels {
		s.labels[i].rows, end = end, end+s.labels[i].rows
	}
	s.room = append(s.room[:0], make([]position, end)...)
	s.order = s.room
	labelOf := s.labelOf
	for k, scan := range s.scans {
		for place, label := range labelOf[:scan.reports] {
			next := &s.labels[label].rows
			s.order[*next] = position{int32(k), int32(place)}
			*next++
		}
		labelOf = labelOf[scan.reports:]
	}
}

// count notes a report of a label, which came after that of another. Most sites list their tracks in the
// same order every time, so the map is seldom needed.
func (s *sheaf) count(text string, previous int32) (place int32) {
	if len(s.labels) > 0 {
		place = s.labels[previous].follower
	}
	if len(s.labels) == 0 || s.labels[place].text != text {
		place = s.find(text)
		s.labels[previous].follower = place
	}
	s.labels[place].rows++
	return place
}

func (s *sheaf) find(text string) (place int32) {
	place, seen := s.byLabel[text]
	if !seen {
		place = int32(len(s.labels))
		s.byLabel[text], s.labels = place, append(s.labels, label{text: text})
	}
	return place
}
