package log

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyWhatNeverEndsIsCalledHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{}, 2)
		l := &Log{config: Config{Logger: slog.New(slog.DiscardHandler), StartAgain: func(string) { hung <- struct{}{} }}}
		l.mayHang(func() { time.Sleep(hungAfter / 2) })
		if time.Sleep(hungAfter); len(hung) > 0 {
			t.Error("one that was slow was called hung")
		}
		l.mayHang(func() { <-hung }) // a deadlock fails the test
	})
}
