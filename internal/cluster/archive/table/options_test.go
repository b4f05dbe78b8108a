package table

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// TestOptions prints the size of each column under each encoding and order. Set OPTIONS to a scenario.
func TestOptions(t *testing.T) {
	if os.Getenv("OPTIONS") == "" {
		t.Skip()
	}
	entries, reports := traffic(t, os.Getenv("OPTIONS"))
	fmt.Println(reports, "reports")
	for _, seconds := range []int{5, 10, 30} {
		group := entries[:len(entries)*seconds/30]
		var inLog []position
		for e := range group {
			for p := range group[e].Reports() {
				inLog = append(inLog, position{int32(e), int32(p)})
			}
		}
		if seconds == 10 {
			measureOptions("log order", group, inLog)
		}
		measureOptions(fmt.Sprint("label order, ", seconds, " s"), group, byLabel(group, len(inLog)))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, digits := range []int{4, 6, 9, 17} {
		changed := slices.Clone(entries)
		for i := range changed {
			scan := *changed[i].Record.Scan
			scan.Tracks = slices.Clone(scan.Tracks)
			changed[i].Record.Scan = &scan
			for j := range scan.Tracks {
				for k, x := range scan.Tracks[j].Cov {
					if digits > 4 {
						scan.Tracks[j].Cov[k], _ = strconv.ParseFloat(strconv.FormatFloat(x*(1+1e-4*random.Float64()), 'e', digits-1, 64), 64)
					}
				}
				for _, x := range fixedFields(&scan.Tracks[j]) {
					if digits == 17 {
						*x += 1e-7 * random.Float64()
					}
				}
			}
		}
		began := time.Now()
		n := len(write(t, changed))
		fmt.Printf("%d digits: %.1f bytes, %d ns\n", digits, float64(n)/float64(reports), int(time.Since(began))/reports)
	}
}

func measureOptions(title string, entries []Entry, order []position) {
	rows := make([]row, len(order))
	doubles := make([][15]float64, len(order))
	for i, at := range order {
		rows[i].set(&entries[at.entry], int(at.place))
		r := entries[at.entry].Reports()[at.place]
		copy(doubles[i][:], append([]float64{r.Lat, r.Lon, r.Ve, r.Vn, r.Existence}, r.Cov[:]...))
	}
	encodings := []encoding.Encoding{&parquet.Plain, &parquet.ByteStreamSplit, &parquet.RLEDictionary, &parquet.DeltaBinaryPacked}
	fmt.Println("==", title, ": plain, split, dictionary, delta, own differences split")
	line := func(name string, columns []int, node func(int) parquet.Node, value func(c, i int) int64, encodings []encoding.Encoding, differences bool) {
		fmt.Printf("%-16s", name)
		for e := range len(encodings) + 1 {
			if e == len(encodings) && !differences {
				break
			}
			size, took := 0, time.Duration(0)
			for _, c := range columns {
				values := make([]parquet.Value, len(rows))
				for i := range values {
					v := value(c, i)
					if e == len(encodings) && i > 0 {
						v -= value(c, i-1)
						v = v<<1 ^ v>>63
					}
					values[i] = parquet.Int64Value(v)
				}
				how := encodings[1]
				if e < len(encodings) {
					how = encodings[e]
				}
				var file bytes.Buffer
				began := time.Now()
				w := parquet.NewGenericWriter[any](&file, parquet.NewSchema("", parquet.Group{"x": parquet.Encoded(node(c), how)}),
					parquet.Compression(compression), parquet.DataPageStatistics(false), parquet.PageBufferSize(128<<10))
				for batch := range slices.Chunk(values, batchRows) {
					_, _ = w.ColumnWriters()[0].WriteRowValues(batch)
				}
				_ = w.Close()
				size, took = size+file.Len(), took+time.Since(began)
			}
			fmt.Printf(" %6.2f B %4d ns", float64(size)/float64(len(rows)), int(took)/len(rows))
		}
		fmt.Println()
	}
	span := func(from, n int) (s []int) {
		for i := range n {
			s = append(s, from+i)
		}
		return s
	}
	integer := func(name string, from, n int) {
		line(name, span(from, n), func(c int) parquet.Node { return parquet.Leaf(integers[c].node.Type()) },
			func(c, i int) int64 { return rows[i].integers[c] }, encodings, true)
	}
	for _, c := range []int{sequenceColumn, placeColumn, loggedColumn, timeColumn, existenceColumn, mmsiColumn} {
		integer(integers[c].name, c, 1)
	}
	integer("lat lon", latColumn, 2)
	integer("ve vn", veColumn, 2)
	integer("cov digits", digitsColumns, 10)
	integer("cov exponents", exponentColumns, 10)
	double := func(name string, from, n int) {
		line(name, span(from, n), func(int) parquet.Node { return parquet.Leaf(parquet.DoubleType) },
			func(c, i int) int64 { return int64(math.Float64bits(doubles[i][c])) }, encodings[:3], false)
	}
	double("double lat lon", 0, 2)
	double("double ve vn", 2, 2)
	double("double existence", 4, 1)
	double("double cov", 5, 10)
}
