package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAfterThePictureShrinksOnlyAReaderThatWasBehindIsHeldBack(t *testing.T) {
	for _, behind := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const largeBytes, smallBytes = 50_000, 2000
			window := 1 << 20
			room := readersRoom{offeredBytes: func() int { return window }}
			for range 15 {
				if behind {
					window -= largeBytes
				}
				room.awaitRead(t.Context(), largeBytes)
			}
			began := time.Now()
			for range 60 {
				window -= smallBytes
				room.awaitRead(t.Context(), smallBytes)
			}
			if held := time.Since(began); (held > 0) != behind {
				t.Errorf("behind=%v: it is held back for %v", behind, held)
			}
		})
	}
}
