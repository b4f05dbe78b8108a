package unsealed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// checkSizes must come before the reading of a file that has no checksum. Damage can name another
// codec, or billions of rows or bytes, and the library would then ask for memory until there is none.
func checkSizes(content []byte) error {
	if err := skimFooter(content); err != nil {
		return err
	}
	f, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)), parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
	if err != nil {
		return err
	}
	for _, group := range f.Metadata().RowGroups {
		// A column whose name is damaged would pass for one that is absent.
		if !slices.EqualFunc(group.Columns, f.Schema().Columns(), func(c format.ColumnChunk, path []string) bool { return slices.Equal(c.MetaData.PathInSchema, path) }) {
			return errors.New("the footer names its columns in two ways")
		}
		for _, column := range group.Columns {
			if c := column.MetaData; c.Codec != format.Zstd || c.NumValues != group.NumRows || !pagesFit(content, &c) {
				return fmt.Errorf("the footer or a page is wrong about column %v", c.PathInSchema)
			}
		}
	}
	return nil
}

// pagesFit reports whether the sizes in a column's pages add up to those in the footer.
func pagesFit(content []byte, c *format.ColumnMetaData) bool {
	at := cmp.Or(c.DictionaryPageOffset, c.DataPageOffset)
	end, unpacked, values := at+c.TotalCompressedSize, int64(0), int64(0)
	for 0 < at && at < end && end <= int64(len(content)) {
		var page format.PageHeader
		header := new(thrift.CompactProtocol).NewReaderFromBytes(content[at:end])
		if thrift.NewDecoder(header).Decode(&page) != nil || page.CompressedPageSize < 0 {
			return false
		}
		at += int64(header.BytesRead()) + int64(page.CompressedPageSize)
		unpacked += int64(header.BytesRead()) + int64(page.UncompressedPageSize)
		values += int64(page.DataPageHeader.V.NumValues) + int64(page.DataPageHeaderV2.V.NumValues)
	}
	return at == end && unpacked == c.TotalUncompressedSize && values == c.NumValues
}

// skimFooter passes over every field and keeps none, so it finds a list that claims more items than follow before room is made for them.
func skimFooter(content []byte) error {
	const trailerBytes = 8 // the footer's length, and the format's name
	end := len(content) - trailerBytes
	if end < 0 || int(binary.LittleEndian.Uint32(content[end:])) > end {
		return errors.New("it has no footer")
	}
	return thrift.Unmarshal(new(thrift.CompactProtocol), content[end-int(binary.LittleEndian.Uint32(content[end:])):end], new(struct{}))
}
