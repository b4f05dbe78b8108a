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
