package crossing

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

const beginMs = 1_800_000_000_000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// putOld writes a stretch with the first version's column. Its scans have one report each, and a label of "copy" marks one.
func putOld(t *testing.T, dir string, startMs int64, stampsMs []int64, labels ...string) {
	var plain bytes.Buffer
	file := table.NewWriter(&plain, func() {})
	for i, label := range labels {
		scan := &api.Scan{Site: "a", TimeMs: startMs, Tracks: []api.Report{{Label: label}}}
		must(0, file.Add(table.Entry{Sequence: uint64(i + 1), StampMs: startMs + stampsMs[i], Record: sector.Record{Scan: scan}, Verdicts: []api.Verdict{api.Late}}))
	}
	must(0, file.Add(table.Entry{Sequence: uint64(len(labels) + 1), Record: sector.Record{Rules: "old"}}))
	must(0, file.Close())
	current := must(parquet.OpenFile(bytes.NewReader(plain.Bytes()), int64(plain.Len())))
	columns := parquet.Group{"copy": parquet.Leaf(parquet.BooleanType)}
	for _, field := range current.Schema().Fields() {
		columns[field.Name()] = field
	}
	old, to := parquet.NewSchema("reports", columns), shelf.At(dir)
	reports, tracks := must(to.NewDraft()), must(to.NewDraft())
	note := current.Metadata().KeyValueMetadata[0]
	writer := parquet.NewWriter(reports, old, parquet.KeyValueMetadata(note.Key, note.Value))
	rows := make([]parquet.Row, len(labels))
	if n, err := parquet.ConvertRowReader(current.RowGroups()[0].Rows(), must(parquet.Convert(old, current.Schema()))).ReadRows(rows); n < len(rows) {
		t.Fatal(err)
	}
	label, _ := old.Lookup("label")
	mark, _ := old.Lookup("copy")
	for _, row := range rows {
		row[mark.ColumnIndex] = parquet.BooleanValue(row[label.ColumnIndex].String() == "copy").Level(0, 0, mark.ColumnIndex)
	}
	must(writer.WriteRows(rows))
	must(0, writer.Close())
	must(0, to.Put(&shelf.Seal{StartMs: startMs, BeginMs: startMs}, reports, tracks, nil, nil))
}

func TestRegionsBecomeOneLogInOrderOfTheirClocksAndWithoutCopies(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	putOld(t, filepath.Join(from, "r01"), beginMs, []int64{10, 30, 5}, "1", "3", "4")
	putOld(t, filepath.Join(from, "r02"), beginMs+30_000, []int64{0}, "5")
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{South: -1, North: 1, West: -1, East: 1}, Sites: []coast.Site{{ID: "a"}}})
	must(Rewrite(t.Context(), layout, from, to, func() {})) // of a backup that lacks a part
	putOld(t, filepath.Join(from, "r02"), beginMs, []int64{15, 20}, "copy", "2")
	for _, want := range []int64{5, 0} { // the last run finds all done
		if reports := must(Rewrite(t.Context(), layout, from, to, func() {})); reports != want {
			t.Errorf("it wrote %d reports, not %d", reports, want)
		}
	}
	var labels []string
	var last uint64
	written := shelf.At(filepath.Join(to, "s1"))
	for startMs := range written.From(0) {
		seal := must(written.Seal(startMs))
		for _, entry := range must(must(table.NewReader(must(written.OpenTable(seal)), seal.Table.Bytes)).Entries(0)) {
			if last++; entry.Sequence != last {
				t.Errorf("record %d is in place %d", entry.Sequence, last)
			}
			for i, report := range entry.Reports() {
				labels = append(labels, report.Label+" "+string(entry.Verdicts[i]))
			}
		}
	}
	if want := []string{"1 late", "2 late", "3 late", "4 late", "5 late"}; !slices.Equal(labels, want) {
		t.Errorf("the log has %v", labels)
	}
}
