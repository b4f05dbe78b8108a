package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
)

// ErrNoBlob says that a source has no such file. It is the only failure that says anything about what the source has.
var ErrNoBlob = errors.New("it has no such file")

// Blobs is a source of history's files: a peer, or a store outside the cluster. Whatever it gives is checked against
// the catalogue before it is used.
type Blobs interface {
	// Get writes a file from an offset to its end. It stops at the writer's first error, and returns that.
	Get(ctx context.Context, key Key, offset int64, to io.Writer) error
}

// Key names a file outside this disk.
type Key struct {
	Sector  string     `json:"sector"`
	File    shelf.File `json:"file"`
	StartMs int64      `json:"ms"`
	// Hash is of a Parquet file's or an index's bytes. Of a seal it is the stretch's ID, since each replica has its own snapshot in that.
	Hash string `json:"hash,omitempty"`
}

func (a *Archive) key(file shelf.File, startMs int64, hash string) Key {
	return Key{a.id, file, startMs, hash}
}

// keyOf names one of a stretch's files. For the seal itself, that may be nil.
func (a *Archive) keyOf(s catalogue.Stretch, seal *shelf.Seal, file shelf.File) Key {
	if file == shelf.SealFile {
		return a.key(file, s.StartMs, s.ID().String())
	}
	return a.key(file, s.StartMs, seal.Files()[file].SHA256)
}

// errNoCopy says that every source has been heard, and that none has a file whole. Any other failure leaves that unknown.
// With errGone, none has even a damaged one.
var (
	errNoCopy = errors.New("no peer has a whole copy")
	errGone   = fmt.Errorf("%w, or any", errNoCopy)
)

func nobodyHas(err error) bool { return errors.Is(err, errNoCopy) }

// fromSources calls take with one source of a file after another, and the head of its file, until that succeeds.
// It asks the other replicas first, then the other nodes, and last any further sources.
func (a *Archive) fromSources(
	ctx context.Context, key Key, timeout time.Duration, take func(source Blobs, head []byte) error, further ...Blobs,
) error {
	var problems []error
	outcome := errGone
	for reply := range a.heads(ctx, key, timeout, further) {
		err := reply.err
		if err == nil {
			err = take(reply.source, reply.data)
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, ErrNoBlob), errors.Is(err, errStray):
		case !errors.Is(err, shelf.ErrDamaged):
			outcome = nil
		case outcome != nil:
			outcome = errNoCopy
		}
		problems = append(problems, err)
	}
	return errors.Join(append([]error{errMissing, outcome}, problems...)...)
}

func (a *Archive) heads(ctx context.Context, key Key, timeout time.Duration, further []Blobs) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		var replicas, others []string
		if peers := a.config.Peers(); len(peers) > 0 {
			holders := a.config.Replicas(a.index)
			others = slices.DeleteFunc(slices.Clone(peers), func(node string) bool { return slices.Contains(holders, node) })
			replicas = slices.DeleteFunc(slices.Clone(peers), func(node string) bool { return slices.Contains(others, node) })
		}
		for _, nodes := range [][]string{replicas, others} {
			for reply := range a.replies(ctx, nodes, key, timeout) {
				if !yield(reply) {
					return
				}
			}
		}
		for _, store := range further {
			var head headWriter
			err := store.Get(ctx, key, 0, &head)
			if errors.Is(err, errEnough) {
				err = nil
			}
			if !yield(reply{source: store, data: head, err: err}) {
				return
			}
		}
	}
}

// headWriter takes the start of a file: far more than the two lines with which a seal begins.
type headWriter []byte

func (h *headWriter) Write(b []byte) (int, error) {
	const headBytes = 128 << 10
	if *h = append(*h, b...); len(*h) >= headBytes {
		return len(b), errEnough
	}
	return len(b), nil
}
