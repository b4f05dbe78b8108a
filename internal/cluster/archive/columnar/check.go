package columnar

import (
	"bytes"
	"fmt"
)

// CheckFooter must come before the reading of a file that has no checksum. A flipped bit can name another
// codec, or billions of rows, and the library would then ask for memory until there is none.
func CheckFooter(content []byte) error {
	f, err := Open(bytes.NewReader(content), int64(len(content)), nil)
	if err != nil {
		return err
	}
	for _, group := range f.file.Metadata().RowGroups {
		for _, column := range group.Columns {
			if c := column.MetaData; c.Codec != compression.CompressionCodec() || c.NumValues != group.NumRows {
				return fmt.Errorf("the footer is wrong about column %v", c.PathInSchema)
			}
		}
	}
	return nil
}

// Unsigned returns a file without the end of its footer, which names the library's build and nothing that is read.
func Unsigned(content []byte) []byte {
	if name := bytes.LastIndex(content, []byte("github.com/parquet-go/")); name > 0 {
		return content[:name-1] // its length comes first
	}
	return content
}
