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

// Linux frees the room of batches that have piled up only once it has read them all.
func TestASlowReaderIsDroppedOrDoesNotFallFarBehind(t *testing.T) {
	const batchBytes, bufferBytes = 3700, 100_000
	for bytesPerS, kept := range map[int]bool{120: false, 300: false, 960: true, 1440: true, 3840: true} {
		synctest.Test(t, func(t *testing.T) {
			piled, emptyAt := 0, time.Now()
			room := readersRoom{offeredBytes: func() int {
				if !time.Now().Before(emptyAt) {
					piled, emptyAt = 0, time.Now()
				}
				return bufferBytes - piled
			}}
			inTime := true
			for batches := 0; batches < 100 && inTime; batches++ {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				room.offeredBytes()
				piled, emptyAt = piled+batchBytes, emptyAt.Add(batchBytes*time.Second/time.Duration(bytesPerS))
				if inTime = room.awaitRead(t.Context(), batchBytes); inTime && time.Until(emptyAt) > 2*batchBytes*time.Second/time.Duration(bytesPerS) {
					t.Fatalf("at %d bytes a second, the next batch would wait %v in its buffer", bytesPerS, time.Until(emptyAt))
				}
			}
			if inTime != kept {
				t.Errorf("at %d bytes a second, kept is %v", bytesPerS, inTime)
			}
		})
	}
}

// The feed takes the first batch for unread, and so the window for greater than it ever is.
func TestAPromptReaderWithAFixedWindowIsNotDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, began := readersRoom{offeredBytes: func() int { return 64 << 10 }}, time.Now()
		for _, batchBytes := range []int{50_000, 45_000, 30_000, 50_000, 2000, 40_000} {
			if !room.awaitRead(t.Context(), batchBytes) || time.Since(began) > writeTimeout+time.Second {
				t.Fatalf("at a batch of %d bytes it is dropped, or has been held back for %v", batchBytes, time.Since(began))
			}
		}
	})
}
