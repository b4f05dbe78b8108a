package bubble

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

// trace is the nodes' logs and the faults, as one story. A seed does not repeat a run exactly, so this is what a failure leaves.
// Each line is written at once, so that it outlasts a panic.
type trace struct{ *os.File }

// openTrace makes one that is removed if the test passes. Without a path, a test that fails shows its end instead.
func openTrace(t *testing.T, path string) (trace, error) {
	file, err := os.Create(cmp.Or(path, filepath.Join(t.TempDir(), "trace")))
	if err != nil {
		return trace{}, err
	}
	t.Cleanup(func() {
		const shownBytes = 16 << 10
		switch text := (trace{file}).String(); {
		case !t.Failed():
			_ = os.Remove(file.Name()) // it would do no harm
		case path == "":
			t.Logf("the end of the trace:\n%s", text[max(0, len(text)-shownBytes):])
		default:
			t.Log("the trace is in", path)
		}
	})
	return trace{file}, nil
}

func (tr trace) String() string {
	text, _ := os.ReadFile(tr.Name()) // it is then empty
	return string(text)
}

func (tr trace) logger(muted func() bool) *slog.Logger {
	return slog.New(slog.NewTextHandler(pen{tr, muted}, nil))
}

// pen writes in the trace until it is muted.
type pen struct {
	trace trace
	muted func() bool
}

func (p pen) Write(line []byte) (int, error) {
	if p.muted() {
		return len(line), nil
	}
	return p.trace.Write(line)
}
