package crossing

import (
	"cmp"
	"slices"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

// A report near a seam was also logged in the next region, marked as a copy.
const sequenceColumn, copyColumn = 0, 1

var marks = columnar.NewSchema("reports", []columnar.Column{
	sequenceColumn: columnar.Delta("sequence", parquet.Int(64)),
	copyColumn:     columnar.Plain("copy", parquet.Leaf(parquet.BooleanType)),
}, nil)

// merge calls each for the wanted scans of all the regions in one stretch, in the order of their logs' clocks.
func merge(regions []*shelf.Shelf, startMs int64, wanted func(*api.Scan) bool, each func(table.Entry) error) error {
	var sources []*source
	for _, region := range regions {
		s, err := open(region, startMs)
		if err != nil {
			return err
		}
		defer s.file.Close()
		sources = append(sources, s)
	}
	for {
		for _, s := range sources {
			if err := s.fill(); err != nil {
				return err
			}
		}
		if sources = slices.DeleteFunc(sources, func(s *source) bool { return len(s.scans) == 0 }); len(sources) == 0 {
			return nil
		}
		s := slices.MinFunc(sources, func(a, b *source) int { return cmp.Compare(a.scans[0].StampMs, b.scans[0].StampMs) })
		next := s.scans[0]
		if s.scans = s.scans[1:]; wanted(next.Record.Scan) {
			if err := each(next); err != nil {
				return err
			}
		}
	}
}

// source reads one region's stretch, a group at a time.
type source struct {
	file    shelf.Opened
	reports *table.Reader
	marks   *columnar.File
	group   int // the next
	clockMs int64
	scans   []table.Entry // each stamped with the region's clock, which decided its verdicts
}

func open(region *shelf.Shelf, startMs int64) (*source, error) {
	seal, err := region.Seal(startMs)
	if err == nil {
		err = region.Check(seal)
	}
	if err != nil {
		return nil, err
	}
	s := &source{clockMs: seal.BeginMs}
	if s.file, err = region.OpenTable(seal); err != nil {
		return nil, err
	}
	var marksErr error
	s.reports, err = table.NewReader(s.file, seal.Table.Bytes)
	s.marks, marksErr = columnar.Open(s.file, seal.Table.Bytes, marks)
	return s, cmp.Or(err, marksErr)
}

// fill leaves no scans only at the end.
func (s *source) fill() error {
	for ; len(s.scans) == 0 && s.group < len(s.reports.Groups); s.group++ {
		others := s.reports.Groups[s.group].Others
		for i := range others {
			others[i].Record = sector.Record{}.Append(nil) // what the regions told each other is read as ticks
		}
		entries, err := s.reports.Entries(s.group)
		copies, marksErr := s.copies()
		if err := cmp.Or(err, marksErr); err != nil {
			return err
		}
		for _, entry := range entries {
			s.clockMs = max(s.clockMs, entry.StampMs)
			if entry.StampMs = s.clockMs; entry.Record.Scan != nil && !copies[entry.Sequence] {
				s.scans = append(s.scans, entry)
			}
		}
	}
	return nil
}

func (s *source) copies() (map[uint64]bool, error) {
	copies, count := map[uint64]bool{}, s.marks.Rows(s.group)
	if count == 0 {
		return nil, nil
	}
	rows := s.marks.Read(s.group)
	defer rows.Close()
	for i := range count {
		copies[uint64(rows.Integer(sequenceColumn, i))] = rows.Integer(copyColumn, i) != 0
	}
	return copies, rows.Err()
}
