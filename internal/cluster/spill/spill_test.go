package spill

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
)

func TestWhatIsPutComesBackAndLeavesNoFile(t *testing.T) {
	f := &Folder{dir: t.TempDir(), giveUp: func(err error) { t.Fatal(err) }}
	content := func(k int) []byte { return bytes.Repeat([]byte{byte(k)}, k*fileBytes/5) }
	var fetches []func([]byte)
	for k := range 5 {
		fetch, err := f.Put(content(k))
		if err != nil {
			t.Fatal(err)
		}
		fetches = append(fetches, fetch)
	}
	runtime.GC()
	for k, fetch := range fetches {
		got := make([]byte, len(content(k)))
		if fetch(got); !bytes.Equal(got, content(k)) {
			t.Errorf("part %d has changed", k)
		}
	}
	if left, err := os.ReadDir(f.dir); err != nil || len(left) > 0 {
		t.Errorf("the folder has %v: %v", left, err)
	}
}

func TestDamagedBytesAreNeverReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan error)
		f := &Folder{dir: t.TempDir(), giveUp: func(err error) { ended <- err; runtime.Goexit() }}
		fetch, err := f.Put([]byte("sound"))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.file.WriteAt([]byte("r"), 0); err != nil {
			t.Fatal(err)
		}
		go func() {
			fetch(make([]byte, len("sound")))
			ended <- nil
		}()
		if err := <-ended; !errors.Is(err, errDamaged) {
			t.Errorf("the read ended with %v", err)
		}
	})
}
