package sector_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"coastpic/internal/sector"
)

func TestALargeHandoverIsLoggedInPartsAndNeedsThemAll(t *testing.T) {
	packed := make([]byte, 13<<20)
	must(rand.NewChaCha8([32]byte{}).Read(packed))
	first, handover := sector.SplitHandover(packed, 1000)
	parts := sector.PartsOf(sector.Record{Rules: sector.RestartPrefix + "new", Handover: handover})
	for k, record := range first {
		logged := record.Append(nil)
		if _, err := parts.Whole(); err == nil || len(logged) > 7<<20 {
			t.Fatalf("part %d has %d bytes, and without it the error is %v", k, len(logged), err)
		}
		parts.Add(sector.Record{Handover: []byte("of a try that was cut off")})
		parts.Add(must(sector.DecodeRecord(logged)))
	}
	if !bytes.Equal(must(parts.Whole()), packed) {
		t.Error("the parts do not make the handover")
	}
}
