package nmea

import (
	"fmt"
	"strings"
)

// Append appends a sentence with its checksum and line end. The address is its start, talker and
// type, such as $RATLL. No field may hold a comma, a star or a line end.
func Append(b []byte, address string, fields ...string) []byte {
	start := len(b)
	b = append(b, address+","+strings.Join(fields, ",")...)
	return fmt.Appendf(b, "*%02X\r\n", Checksum(b[start+1:]))
}

// AppendText appends a TXT sentence, which a plotter may show to its user.
func AppendText(b []byte, text string) []byte { return Append(b, "$RATXT", "01", "01", "01", text) }
