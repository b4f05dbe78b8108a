package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A column's values come as every so manyth of a list, which is a batch of rows.

type integerChunk struct {
	chunk
	values []int64 // of the open page, unless they are listed
	listed dictionary[int64]
}

func (c *integerChunk) add(batch []int64, stride int) {
	switch {
	case c.encoding != format.RLEDictionary:
		start, rows := len(c.values), (len(batch)+stride-1)/stride
		c.values = slices.Grow(c.values, rows)[:start+rows]
		for i, to := 0, c.values[start:]; i < len(to); i++ {
			to[i] = batch[i*stride]
		}
	case c.small:
		addSmall(&c.listed, batch, stride)
	default:
		c.listed.add(batch, stride)
	}
}

func (c *integerChunk) endPage() {
	if c.encoding == format.RLEDictionary {
		c.listed.endPage(&c.chunk)
		return
	}
	if c.bounded {
		c.bound(slices.Min(c.values), slices.Max(c.values))
	}
	switch s := c.scratch; {
	case c.kind() == parquet.Boolean:
		s.encoded = appendPacked(s.encoded[:0], c.values, 1)
	case c.encoding == format.Plain:
		s.encoded = c.appendPlain(s.encoded[:0], c.values...)
	default:
		s.encoded = appendDeltas(s.encoded[:0], c.values, c.kind() == parquet.Int32)
	}
	c.addPage(len(c.values))
	c.values = c.values[:0]
}

func (c *integerChunk) endDictionary() {
	if c.encoding == format.RLEDictionary {
		c.scratch.encoded = c.appendPlain(c.scratch.encoded[:0], c.listed.values...)
		c.setDictionary(len(c.listed.values))
		c.listed.empty()
	}
}

type textChunk struct {
	chunk
	lengths []int64 // of the open page, unless they are listed
	letters []byte
	listed  dictionary[string]
}

func (c *textChunk) add(batch []string, stride int) {
	if c.encoding == format.RLEDictionary {
		c.listed.add(batch, stride)
		return
	}
	for at := 0; at < len(batch); at += stride {
		if c.lengths = append(c.lengths, int64(len(batch[at]))); batch[at] != "" {
			c.letters = append(c.letters, batch[at]...)
		}
	}
}

func (c *textChunk) endPage() {
	if c.encoding == format.RLEDictionary {
		c.listed.endPage(&c.chunk)
		return
	}
	c.scratch.encoded = append(appendDeltas(c.scratch.encoded[:0], c.lengths, true), c.letters...)
	c.addPage(len(c.lengths))
	c.lengths, c.letters = c.lengths[:0], c.letters[:0]
}

func (c *textChunk) endDictionary() {
	if c.encoding != format.RLEDictionary {
		return
	}
	b := c.scratch.encoded[:0]
	for _, text := range c.listed.values {
		b = append(binary.LittleEndian.AppendUint32(b, uint32(len(text))), text...)
	}
	c.scratch.encoded = b
	c.setDictionary(len(c.listed.values))
	c.listed.empty()
}
