package feed

import (
	"context"
	"errors"
	"io"
	"iter"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/recording"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/truth"
)

// settledAfterMs is when the contract says that a second's final is out.
const settledAfterMs = 12_000

// Paths names the files of one run: three from `coastpic simulate`, and two from `coastpic fuse`.
type Paths struct{ Coast, Truth, Recording, Verdicts, Pictures string }

// Files scores a run from its files, reading all four in step. It calls onSecond as it passes each second.
func Files(ctx context.Context, layout *coast.Layout, paths Paths, options score.Options, onSecond func()) (*score.Result, error) {
	truths, err := truth.Open(paths.Truth)
	if err != nil {
		return nil, err
	}
	defer truths.Close()
	in := inputs{
		scorer: score.New(layout, truths.Run, options), truths: truths, truthMs: truths.Run.StartMs,
		arrivals: open[api.Arrival](paths.Recording), acks: open[api.Acknowledgement](paths.Verdicts), pictures: open[api.Picture](paths.Pictures),
	}
	defer in.arrivals.close()
	defer in.acks.close()
	defer in.pictures.close()
	for timeMs := truths.Run.StartMs; timeMs <= in.truthMs; timeMs += 1000 {
		if err := errors.Join(ctx.Err(), in.feedThrough(timeMs)); err != nil {
			return nil, err
		}
		in.scorer.ScoreThrough(timeMs)
		onSecond()
	}
	return in.scorer.Finish(), nil
}

type inputs struct {
	scorer   *score.Scorer
	truths   *truth.Reader
	truthMs  int64 // of the last second read
	arrivals *cursor[api.Arrival]
	acks     *cursor[api.Acknowledgement]
	pictures *cursor[api.Picture]
}

// feedThrough gives the scorer all that it needs for the seconds up to a time.
func (in *inputs) feedThrough(timeMs int64) error {
	for in.truthMs < timeMs+settledAfterMs {
		second, err := in.truths.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		in.scorer.Truth(second)
		in.truthMs = second.TimeMs
	}
	for ; in.arrivals.head != nil && in.arrivals.head.ReceivedMs <= timeMs+settledAfterMs; in.arrivals.advance() {
		if in.acks.head == nil {
			return errors.Join(in.acks.err, errors.New("there are fewer verdicts than arrivals: write them with `coastpic fuse --verdicts` from this recording"))
		}
		in.scorer.Arrival(in.arrivals.head, in.acks.head)
		in.acks.advance()
	}
	for ; in.pictures.head != nil && in.pictures.head.TimeMs <= timeMs+settledAfterMs; in.pictures.advance() {
		if err := in.scorer.Picture(in.pictures.head); err != nil {
			return err
		}
	}
	return errors.Join(in.arrivals.err, in.acks.err, in.pictures.err)
}

// cursor looks one entry ahead in a file. Any error ends it: a score of part of a file would mislead.
type cursor[T any] struct {
	head  *T // nil at the end
	err   error
	next  func() (*T, error, bool)
	close func()
}

func open[T any](path string) *cursor[T] {
	reader, err := recording.Open[T](path)
	if err != nil {
		return &cursor[T]{err: err, close: func() {}}
	}
	next, stop := iter.Pull2(reader.All())
	c := &cursor[T]{next: next, close: func() { stop(); _ = reader.Close() }}
	c.advance()
	return c
}

func (c *cursor[T]) advance() {
	if c.head, c.err, _ = c.next(); c.err != nil {
		c.head = nil
	}
}
