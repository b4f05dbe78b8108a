package main

import (
	"fmt"
	"iter"
	"os"

	"github.com/schollz/progressbar/v3"

	"coastpic/internal/recording"
)

const formsHelp = `A file's name gives its form: JSON Lines, or length-delimited Protocol Buffers if it ends
in .pb, and gzipped if .gz follows. A bad line is reported with its number, and the run goes on.`

// withProgress yields a file's entries while a bar shows how much of it has been read.
func withProgress[T any](description string, in *recording.Reader[T]) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		_, sizeBytes := in.Progress()
		bar := newProgressBar(description, sizeBytes, progressbar.OptionShowBytes(true))
		defer bar.Finish()
		for entry, err := range in.All() {
			if err != nil {
				_ = bar.Clear() // to make room for the report
			}
			if !yield(entry, err) {
				return
			}
			readBytes, _ := in.Progress()
			_ = bar.Set64(readBytes) // a bar that cannot be drawn is no reason to stop
		}
	}
}

// createBeside creates an output file, unless that would empty one of the run's other files.
func createBeside(path string, others ...string) (*recording.Writer, error) {
	if out, err := os.Stat(path); err == nil && out.Mode().IsRegular() {
		for _, other := range others {
			if in, err := os.Stat(other); err == nil && os.SameFile(in, out) {
				return nil, fmt.Errorf("writing %s would overwrite %s: choose another name", path, other)
			}
		}
	}
	return recording.Create(path)
}
