// Package crossingtest writes history as the first version did, for tests that do not have its program.
package crossingtest

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// PutOld writes a stretch with the first version's column. Its scans have one report each, and a label of "copy" marks one.
func PutOld(t *testing.T, dir string, startMs int64, stampsMs []int64, labels ...string) {
	var plain bytes.Buffer
	file := table.NewWriter(&plain, func() {})
	for i, label := range labels {
		scan := &api.Scan{Site: "a", TimeMs: startMs, Tracks: []api.Report{{Label: label, State: api.State{Lat: 50.1, Lon: 0.2}}}}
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
	must(0, to.Put(&shelf.Seal{StartMs: startMs, BeginMs: startMs}, reports, tracks, nil))
}
