package recording_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/recording"
)

func write(t *testing.T, name string, count int) (path string, arrivals []*api.Arrival) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	w, err := recording.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range count {
		report := api.Report{Label: "7", State: api.State{Lat: 50 + 1/float64(i+3)}, Existence: 1}
		// Sizes vary so that entries finish out of order, and the first outgrows the file's buffer.
		scan := api.Scan{Site: "a", TimeMs: int64(i), Tracks: slices.Repeat([]api.Report{report}, 1+12_000/(1+i*i))}
		arrivals = append(arrivals, &api.Arrival{ReceivedMs: int64(i), Scan: scan})
		if err := w.Write(arrivals[i]); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return path, arrivals
}

func read(t *testing.T, path string) (arrivals []*api.Arrival, bad []int, fatal error) {
	t.Helper()
	r, err := recording.Open[api.Arrival](path)
	if err != nil {
		return nil, nil, err
	}
	defer r.Close()
	for arrival, err := range r.All() {
		if entry, ok := errors.AsType[*recording.BadEntryError](err); ok {
			bad = append(bad, entry.Number)
		} else if fatal = err; err == nil {
			arrivals = append(arrivals, arrival)
		}
	}
	return arrivals, bad, fatal
}

func rewrite(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err = errors.Join(err, os.WriteFile(path, change(data), 0o600)); err != nil {
		t.Fatal(err)
	}
}

var forms = []string{"a.jsonl", "a.jsonl.gz", "a.pb", "a.pb.gz"}

func TestEveryFormKeepsEveryEntryInOrder(t *testing.T) {
	for _, name := range forms {
		for _, count := range []int{0, 100} {
			path, written := write(t, name, count)
			if got, bad, err := read(t, path); err != nil || bad != nil || !reflect.DeepEqual(got, written) {
				t.Errorf("%s: read %d of %d, bad %v: %v", name, len(got), count, bad, err)
			}
		}
	}
}

func TestBadLinesAreNumberedAndSkipped(t *testing.T) {
	path, written := write(t, "a.jsonl", 3)
	rewrite(t, path, func(data []byte) []byte {
		return []byte(strings.Replace(strings.TrimSpace(string(data)), "\n", "\r\nnonsense\n\n{}\n", 1))
	})
	if got, bad, err := read(t, path); err != nil || !slices.Equal(bad, []int{2, 3, 4}) || !reflect.DeepEqual(got, written) {
		t.Errorf("read %d, bad %v: %v", len(got), bad, err)
	}
}

func TestAFileCutShortIsNeverTakenForWhole(t *testing.T) {
	for _, name := range forms {
		path, _ := write(t, name, 10)
		rewrite(t, path, func(data []byte) []byte { return data[:len(data)-5] })
		if got, bad, err := read(t, path); len(got) < 9 || bad == nil && err == nil {
			t.Errorf("%s: read %d, bad %v: %v", name, len(got), bad, err)
		}
	}
}

func FuzzReadingEnds(f *testing.F) {
	f.Add([]byte("\x04\x08\x01\x12\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f"))
	f.Add([]byte("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x00\n{"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, name := range forms {
			path := filepath.Join(t.TempDir(), name)
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			_, _, _ = read(t, path)
		}
	})
}

// A message has no end of its own to resume at, and a wrong length looks just the same.
func TestABinaryFileCutShortCannotBeReadToItsEnd(t *testing.T) {
	path, _ := write(t, "a.pb", 10)
	rewrite(t, path, func(data []byte) []byte { return data[:len(data)-5] })
	if got, bad, err := read(t, path); len(got) != 9 || bad != nil || err == nil {
		t.Errorf("read %d, bad %v: %v", len(got), bad, err)
	}
}
