package columnar

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// chunk is one column of the group that is being written. A file has its pages together, so they wait for the group's end.
type chunk struct {
	Column
	written
	scratch *scratch
}

type written struct {
	dictionaryPage, pages []byte
	rows                  int64
	plainBytes            int64 // of all the pages, before compression
	index                 pageIndex
	least, most           int64
	untried               int // the next pages that are not to be compressed
}

// pageIndex says where a chunk's pages are, and may say what lies in each.
type pageIndex struct {
	places format.OffsetIndex
	bounds format.ColumnIndex
}

// scratch is shared by a file's columns.
type scratch struct {
	encoded, compressed []byte
}

func (c *chunk) kind() parquet.Kind { return c.Node.Type().Kind() }

// addPage takes the scratch's encoded values. Most columns of numbers are noise by now, so if one page has not shrunk, the next few are
// not tried.
func (c *chunk) addPage(rows int) {
	const leastGainPercent, untriedAfterwards = 4, 7
	content, start := c.scratch.encoded, len(c.pages)
	if c.untried > 0 {
		c.untried--
	} else if compressed := c.scratch.compress(); 100*len(compressed) < (100-leastGainPercent)*len(content) {
		content = compressed
	} else if len(content) > rows {
		c.untried = untriedAfterwards
	}
	c.pages = c.appendPage(c.pages, content, format.PageHeader{Type: format.DataPageV2, DataPageHeaderV2: thrift.New(format.DataPageHeaderV2{
		NumValues: int32(rows), NumRows: int32(rows), Encoding: c.encoding, IsCompressed: thrift.New(len(content) < len(c.scratch.encoded)),
	})})
	place := format.PageLocation{Offset: int64(start), CompressedPageSize: int32(len(c.pages) - start), FirstRowIndex: c.rows}
	c.index.places.PageLocations = append(c.index.places.PageLocations, place)
	c.rows += int64(rows)
}

// setDictionary does so too.
func (c *chunk) setDictionary(values int) {
	c.dictionaryPage = c.appendPage(nil, c.scratch.compress(), format.PageHeader{
		Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{NumValues: int32(values), Encoding: format.Plain}),
	})
}

func (s *scratch) compress() []byte {
	s.compressed = compression.encoder.EncodeAll(s.encoded, s.compressed[:0])
	return s.compressed
}

func (c *chunk) appendPage(b, content []byte, header format.PageHeader) []byte {
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(c.scratch.encoded)), int32(len(content))
	header.CRC = int32(crc32.ChecksumIEEE(content))
	headed := appendThrift(b, &header)
	c.plainBytes += int64(len(headed) - len(b) + len(c.scratch.encoded))
	return append(headed, content...)
}

// bound notes the least and greatest value of the page that is added next.
func (c *chunk) bound(least, most int64) {
	if c.rows == 0 {
		c.least, c.most = least, most
	}
	c.least, c.most = min(c.least, least), max(c.most, most)
	b := &c.index.bounds
	b.NullPages, b.NullCounts = append(b.NullPages, false), append(b.NullCounts, 0)
	b.MinValues, b.MaxValues = append(b.MinValues, c.appendPlain(nil, least)), append(b.MaxValues, c.appendPlain(nil, most))
}

func (c *chunk) appendPlain(b []byte, values ...int64) []byte {
	if c.kind() == parquet.Int32 {
		for _, value := range values {
			b = binary.LittleEndian.AppendUint32(b, uint32(value))
		}
		return b
	}
	for _, value := range values {
		b = binary.LittleEndian.AppendUint64(b, uint64(value))
	}
	return b
}

// describe is for a chunk that is whole, and is to be written at some offset.
func (c *chunk) describe(offset int64) (format.ColumnMetaData, pageIndex) {
	described := format.ColumnMetaData{
		Type: *c.Node.Type().PhysicalType(), Encoding: []format.Encoding{c.encoding}, PathInSchema: []string{c.Name}, Codec: format.Zstd,
		NumValues: c.rows, TotalUncompressedSize: c.plainBytes, TotalCompressedSize: int64(len(c.dictionaryPage) + len(c.pages)),
		DataPageOffset: offset + int64(len(c.dictionaryPage)),
	}
	if c.encoding == format.RLEDictionary {
		described.DictionaryPageOffset, described.Encoding = offset, []format.Encoding{format.Plain, c.encoding}
	}
	if c.bounded {
		described.Statistics = format.Statistics{MinValue: c.appendPlain(nil, c.least), MaxValue: c.appendPlain(nil, c.most)}
	}
	for i := range c.index.places.PageLocations {
		c.index.places.PageLocations[i].Offset += described.DataPageOffset
	}
	return described, c.index
}
