// Package columnar writes and reads Parquet files whose values are all integers or strings, and never null.
// It makes and reads the pages itself, because the library's rows and values cost several times what the coding does.
package columnar

import (
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// Column is a name, a type and an encoding.
type Column struct {
	Name string
	Node parquet.Node

	encoding       format.Encoding
	small, bounded bool
}

// Delta is a column of numbers that change a little from row to row.
func Delta(name string, node parquet.Node) Column {
	return Column{Name: name, Node: node, encoding: format.DeltaBinaryPacked}
}

// Plain is a column of numbers that is left to the compressor, or of booleans, which must be 0 or 1.
func Plain(name string, node parquet.Node) Column {
	return Column{Name: name, Node: node, encoding: format.Plain}
}

// Listed is a column whose values are few, or are most often those of the row before.
func Listed(name string, node parquet.Node) Column {
	return Column{Name: name, Node: node, encoding: format.RLEDictionary}
}

// Small is a column of integers from -128 to 127.
func Small(name string) Column {
	return Column{Name: name, Node: parquet.Int(32), encoding: format.RLEDictionary, small: true}
}

// Bytes is a column of strings that never repeat, and are no text.
func Bytes(name string) Column {
	return Column{Name: name, Node: parquet.Leaf(parquet.ByteArrayType), encoding: format.DeltaLengthByteArray}
}

// Bounded has a Delta or Plain column of integers note the least and greatest of each page and group, by which readers skip those.
func (c Column) Bounded() Column {
	c.bounded = true
	return c
}

// Schema is the columns of one kind of file.
type Schema struct {
	integers, texts []Column
	parquet         *parquet.Schema
	emptyFooter     func() format.FileMetaData
}

// NewSchema takes the columns in the order of a Row's values.
func NewSchema(name string, integers, texts []Column) *Schema {
	group := parquet.Group{}
	for _, c := range slices.Concat(integers, texts) {
		group[c.Name] = c.Node
	}
	described := parquet.NewSchema(name, group)
	return &Schema{integers, texts, described, sync.OnceValue(func() format.FileMetaData { return footerOf(described) })}
}

// Row has a value for each column. A narrower column takes an integer's low bits, and a double all its bits.
type Row struct {
	Integers []int64
	Texts    []string
}

func (s *Schema) newRow() Row {
	return Row{make([]int64, len(s.integers)), make([]string, len(s.texts))}
}
