// Package columnar writes and reads Parquet files whose values are all integers or strings, and never null.
// It goes to the pages directly, because the library's rows and values cost several times what the decoding does.
package columnar

import (
	"slices"

	"github.com/parquet-go/parquet-go"
)

// Column is a name and a type.
type Column struct {
	Name string
	Node parquet.Node
}

// Delta is a column of numbers that change a little from row to row.
func Delta(name string, node parquet.Node) Column {
	return Column{name, parquet.Encoded(node, &parquet.DeltaBinaryPacked)}
}

// Plain is a column that is left to the compressor.
func Plain(name string, node parquet.Node) Column {
	return Column{name, parquet.Encoded(node, &parquet.Plain)}
}

// Listed is a column of few different values.
func Listed(name string, node parquet.Node) Column {
	return Column{name, parquet.Encoded(node, &parquet.RLEDictionary)}
}

// Schema is the columns of one kind of file.
type Schema struct {
	integers, texts []Column
	parquet         *parquet.Schema
}

// NewSchema takes the columns in the order of a Row's values.
func NewSchema(name string, integers, texts []Column) *Schema {
	group := parquet.Group{}
	for _, c := range slices.Concat(integers, texts) {
		group[c.Name] = c.Node
	}
	return &Schema{integers, texts, parquet.NewSchema(name, group)}
}

// Row has a value for each column. A narrower column takes an integer's low bits, and a double all its bits.
type Row struct {
	Integers []int64
	Texts    []string
}

func (s *Schema) newRow() Row {
	return Row{make([]int64, len(s.integers)), make([]string, len(s.texts))}
}
