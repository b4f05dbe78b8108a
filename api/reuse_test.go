package api_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
)

func TestAnArrivalThatIsResetKeepsNothingButItsMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var reused api.Arrival
		for range 4 {
			sent := drawArrival(t)
			want, _ := sent.AppendBinary(nil)
			read := func() error { return reused.UnmarshalBinary(want) }
			if rapid.Bool().Draw(t, "JSON") {
				read = func() error { return reused.UnmarshalJSON(sent.AppendJSON(nil)) }
			}
			former := reused
			formerBytes, _ := former.AppendBinary(nil)
			reset := rapid.Bool().Draw(t, "reset")
			if reset {
				reused.Reset()
			}
			err := read()
			if got, _ := reused.AppendBinary(nil); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("read %s, not %s: %v", reused.AppendJSON(nil), sent.AppendJSON(nil), err)
			}
			if now, _ := former.AppendBinary(nil); !reset && !bytes.Equal(now, formerBytes) {
				t.Fatal("reports were overwritten that had not been given up")
			}
		}
	})
}
