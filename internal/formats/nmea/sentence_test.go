package nmea

import (
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestParse(t *testing.T) {
	for line, want := range map[string]Sentence{
		"$RATLL,1,,x*22\r\n":                 {Start: '$', Talker: "RA", Type: "TLL", Fields: []string{"1", "", "x"}},
		"$PGHP,1*12":                         {Start: '$', Talker: "P", Type: "GHP", Fields: []string{"1"}},
		`\s:a,c:17*5B\!AIVDM,1*4A,d-90,1234`: {Start: '!', Talker: "AI", Type: "VDM", Fields: []string{"1"}, Tags: map[string]string{"s": "a", "c": "17"}, Trailer: ",d-90,1234"},
	} {
		got, err := Parse([]byte(line))
		if difference := cmp.Diff(want, got); err != nil || difference != "" {
			t.Errorf("%q: %v %s", line, err, difference)
		}
	}
	for _, line := range []string{"", "PGHP,1*12", "$PGHP,1", "$PGHP,1*1", "$PGHP,2*12", `\c:17*00\$PGHP,1*12`, `\c:17`, "$*00"} {
		if got, err := Parse([]byte(line)); err == nil {
			t.Errorf("%q is read as %+v", line, got)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`\s:a,c:17*5B\!AIVDM,1*4A,d-90,1234`))
	f.Add([]byte("$PGHP,1*12"))
	f.Fuzz(func(t *testing.T, line []byte) {
		s, err := Parse(line)
		if err != nil {
			return
		}
		// A sentence that passes must fail when a bit before its star is changed.
		damaged := bytes.Clone(bytes.TrimSpace(line))
		damaged[len(damaged)-len(s.Trailer)-len("x*00")] ^= 1
		if _, err := Parse(damaged); err == nil || s.Type == "" {
			t.Errorf("%q is read as %+v, and %q too", line, s, damaged)
		}
	})
}
