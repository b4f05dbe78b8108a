// Package unsealed reads the files in which the earlier releases kept the tracks that were in no stretch yet.
package unsealed

import (
	"bytes"
	"fmt"

	"coastpic/internal/cluster/archive/shown"
)

// ReadFile returns the pictures in a Parquet file that was written at a stop, or in a bookmark. Its mark is zero unless it names its cluster.
func ReadFile(content []byte) (pictures []*shown.Picture, mark Mark, err error) {
	defer func() { // the library trusts its input
		if why := recover(); why != nil {
			pictures, err = nil, fmt.Errorf("they are damaged: %v", why)
		}
	}()
	if mark, err = markOfFile(content); err != nil {
		return nil, 0, err
	}
	if err := checkSizes(content); err != nil {
		return nil, 0, err
	}
	pictures, err = shown.Read(bytes.NewReader(content), int64(len(content)), func() {})
	return pictures, mark, err
}
