package compact

import (
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestDifferencesRestoreAnyFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sender, reader Differences
		noise := func(size int) []byte { return rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "bytes") }
		for range 6 {
			h := Header{Region: rapid.SampledFrom([]string{"r1", "r2"}).Draw(t, "region"), TimeMs: rapid.Int64Range(0, 1e10).Draw(t, "time")}
			whole := AppendUnheard(nil, []string{"s2"})
			for _, id := range rapid.SliceOfN(rapid.IntRange(0, 12), 0, 40).Draw(t, "ids") {
				whole = appendText(append(whole, noise(fixedBytes-1)...), fmt.Sprint(id))
				whole = appendText(append(whole, noise(fixedDoubtsBytes-1)...), rapid.SampledFrom([]string{"", "", "", "HOST"}).Draw(t, "host"))
			}
			short, err := sender.Shorten(h, whole)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := reader.Restore(h, short[:len(short)-1]); err == nil {
				t.Fatal("a frame that is cut short is restored")
			}
			if got, err := reader.Restore(h, short); !bytes.Equal(got, whole) {
				t.Fatalf("%x comes back as %x: %v", whole, got, err)
			}
		}
	})
}
