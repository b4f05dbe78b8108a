package unsealed

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// An annex is a few bytes in one more field at the end of a file's footer. Parquet's readers pass over a field that they
// do not know.

// annexField is Thrift's for "bytes, as field 100".
const annexField = "\x08\xc8\x01"

// A file ends in its footer's closing byte, the footer's length, and the format's name.
const endBytes = 1 + 4 + 4

// cutAnnex returns a file without its annex. That is nil if the file has none of that size.
func cutAnnex(content []byte, size int) (file, annex []byte) {
	head, end := append([]byte(annexField), byte(size)), len(content)-endBytes
	at := end - size - len(head)
	if at < 0 || !bytes.HasPrefix(content[at:], head) {
		return content, nil
	}
	return lengthened(slices.Concat(content[:at], content[end:]), at-end), content[end-size : end]
}

func lengthened(file []byte, by int) []byte {
	length := file[len(file)-endBytes+1:]
	binary.LittleEndian.PutUint32(length, binary.LittleEndian.Uint32(length)+uint32(by))
	return file
}
