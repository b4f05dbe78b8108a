package nmea

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"coastpic/internal/formats/fix"
)

// WithoutBadTimes returns a line without the logger's time or the tag c for which it would be refused, as when a clock has been reset.
// A damaged tag block is left as it is.
func WithoutBadTimes(line []byte) (kept []byte) {
	start := bytes.IndexAny(line, `\$!`)
	if start < 0 {
		return line
	}
	if _, err := Parse(line[start:]); err != nil {
		return line
	}
	if loggedMs(line[:start]) != 0 {
		kept = append(kept, line[:start]...)
	}
	for line = line[start:]; line[0] == '\\'; {
		var block []byte
		block, line, _ = bytes.Cut(line[1:], []byte{'\\'})
		body, _, _ := checked(block)
		tags := strings.Join(slices.DeleteFunc(strings.Split(body, ","), func(tag string) bool {
			return strings.HasPrefix(tag, "c:") && fix.ParseTimeMs(tag[2:]) == 0
		}), ",")
		kept = fmt.Appendf(kept, `\%s*%02X\`, tags, Checksum([]byte(tags)))
	}
	return append(kept, line...)
}
