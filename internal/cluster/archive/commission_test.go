package archive

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"coastpic/api"
)

func init() { leastCommissioned = 0 }

// withRecorder has a recorder and a writer that commissions from it, just before the first stretch closes.
func withRecorder(t *testing.T) (w *world, recorder, writer *testReplica) {
	w = newWorld(t, 2)
	recorder, writer = w.replicas[0], w.replicas[1]
	recorder.OnlyCopy()
	recorder.blocked = true
	writer.config.Recorder = func(int) string { return recorder.name }
	w.runBeside(writer, 15)
	w.eventually("the recorder knows its verdicts", func() bool { return recorder.unsealed.verdicts(1, 1) != nil })
	return w, recorder, writer
}

func TestARecorderEncodesTheReportsAndDoesNotFetchThemBack(t *testing.T) {
	w, recorder, writer := withRecorder(t)
	asked := writer.countParquetAsked()
	w.run(1)
	seal := writer.awaitFirstStretch()
	if writer.requireExport(0, endOfTime); seal.Writer != writer.name {
		t.Errorf("the stretch is %s's", seal.Writer)
	}
	if _, err := recorder.obtain(t.Context(), seal.Entry(), nil); err != nil || asked.Load() != 1 {
		t.Errorf("the recorder has asked for %d Parquet files, and needs only the tracks: %v", asked.Load(), err)
	}
	recorder.requireExport(0, endOfTime)
}

func TestAWriterEncodesForItselfWhatARecorderFailsTo(t *testing.T) {
	for name, spoil := range map[string]func(io.Reader) io.Reader{
		"it breaks off": func(file io.Reader) io.Reader {
			return io.MultiReader(io.LimitReader(file, 100), iotest.ErrReader(io.ErrUnexpectedEOF))
		},
		"it has another verdict": nil,
	} {
		t.Run(name, func(t *testing.T) {
			w, recorder, writer := withRecorder(t)
			asked, history := new(atomic.Int64), recorder.History
			recorder.config.Bus.Serve(commissionCall, func(ctx context.Context, question []byte) (io.ReadCloser, error) {
				asked.Add(1)
				file, err := history.serveCommission(ctx, question)
				if err != nil || spoil == nil {
					return file, err
				}
				return struct {
					io.Reader
					io.Closer
				}{spoil(file), file}, nil
			})
			if spoil == nil {
				recorder.unsealed.noteWritten(3, verdictRuns{{api.Late, 4}})
			}
			w.run(1)
			writer.awaitFirstStretch()
			writer.requireExport(0, endOfTime)
			if w.runBeside(writer, 15); asked.Load() != 1 {
				t.Errorf("the recorder was asked %d times in two stretches", asked.Load())
			}
		})
	}
}

func TestAWriterEncodesForItselfOnceTheRecorderHasGone(t *testing.T) {
	w, recorder, writer := withRecorder(t)
	recorder.stop()
	w.run(1)
	writer.awaitFirstStretch()
	writer.requireExport(0, endOfTime)
}
