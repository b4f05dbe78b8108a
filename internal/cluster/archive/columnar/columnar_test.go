package columnar

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"coastpic/internal/coast"
)

func fileOf(t *testing.T, schema *Schema, groups ...[]Row) *bytes.Reader {
	t.Helper()
	var content bytes.Buffer
	w := NewWriter(&content, schema, func() {})
	for _, rows := range groups {
		err := w.WriteGroup(len(rows), func(i int, row *Row) {
			copy(row.Integers, rows[i].Integers)
			copy(row.Texts, rows[i].Texts)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return bytes.NewReader(content.Bytes())
}

func TestTheLibraryReadsEveryEncodingAtEveryWidth(t *testing.T) {
	schema := NewSchema("all", []Column{
		Delta("a", parquet.Int(64)).Bounded(), Delta("b", parquet.Int(32)), Plain("c", parquet.Int(64)), Plain("d", parquet.Int(32)).Bounded(),
		Plain("e", parquet.Leaf(parquet.BooleanType)), Listed("f", parquet.Int(64)), Listed("g", parquet.Int(32)), Small("h"),
	}, []Column{Listed("i", parquet.String()), Bytes("j")})
	random := rand.New(rand.NewPCG(1, 2))
	var groups [][]Row
	for _, count := range []int{1, 2, 33, 129, 130, pageRows, pageRows + 1, 3*pageRows + 77} {
		rows, repeated := make([]Row, count), int64(0)
		for i := range rows {
			value := int64(random.Uint64()) >> (i / 100 % 64)
			if random.IntN(1+i/pageRows*20) == 0 { // short runs, and then long ones
				repeated = value
			}
			narrow := int64(int32(value))
			rows[i] = Row{
				[]int64{value, narrow, value, narrow, value & 1, repeated, int64(int32(repeated)), int64(int8(value))},
				[]string{strconv.FormatInt(repeated, 36), strconv.FormatInt(value, 2)[1:]},
			}
		}
		groups = append(groups, rows)
	}
	content := fileOf(t, schema, groups...)
	file, err := parquet.OpenFile(content, content.Size())
	if err != nil {
		t.Fatal(err)
	}
	reader, got := parquet.NewReader(file), make([]parquet.Row, 1)
	for i, want := range slices.Concat(groups...) {
		if n, err := reader.ReadRows(got); n != 1 {
			t.Fatalf("row %d: %v", i, err)
		}
		var read Row
		for _, value := range got[0] {
			switch value.Kind() {
			case parquet.ByteArray:
				read.Texts = append(read.Texts, value.String())
			case parquet.Int32:
				read.Integers = append(read.Integers, int64(value.Int32()))
			default:
				read.Integers = append(read.Integers, value.Int64())
			}
		}
		if !slices.Equal(read.Integers, want.Integers) || !slices.Equal(read.Texts, want.Texts) {
			t.Fatalf("row %d is %v, and was %v", i, read, want)
		}
	}
}

func TestABoxHasAllItsRowsAndTakesFewPages(t *testing.T) {
	const pages = 20
	schema := NewSchema("places", []Column{Delta("lat", parquet.Int(64)).Bounded(), Plain("lon", parquet.Int(64)).Bounded()}, nil)
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]Row, pages*pageRows-5)
	along := func(r Row) uint64 { return AlongCurve(int32(r.Integers[0]), int32(r.Integers[1])) }
	for i := range rows {
		rows[i].Integers = []int64{random.Int64N(2 * degreeUnit), random.Int64N(360*degreeUnit) - 180*degreeUnit}
	}
	slices.SortFunc(rows, func(a, b Row) int { return int(along(a)>>1) - int(along(b)>>1) })
	content := fileOf(t, schema, rows)
	file, err := Open(content, content.Size(), schema)
	if err != nil {
		t.Fatal(err)
	}
	for box, mostPages := range map[coast.Bounds]int{
		{West: 5, South: 0.5, East: 6, North: 1}: 2, {West: -30, South: 1.9, East: 30, North: 3}: 6, {West: 179, South: 0, East: -179, North: 1}: pages,
		{West: 5, South: 3, East: 6, North: 4}: 0, {West: math.Inf(1), South: math.Inf(1), East: math.Inf(-1), North: math.Inf(-1)}: 0,
	} {
		read, taken := file.Read(0), 0
		near := slices.Collect(read.Near(&box, 0, 1, func() { taken++ }))
		if read.Close(); read.Err() != nil || taken > mostPages {
			t.Errorf("%v takes %d pages: %v", box, taken, read.Err())
		}
		for i, row := range rows {
			_, found := slices.BinarySearch(near, i)
			if !found && box.Contains(float64(row.Integers[0])/degreeUnit, float64(row.Integers[1])/degreeUnit) {
				t.Fatalf("%v lacks row %d", box, i)
			}
		}
	}
}
