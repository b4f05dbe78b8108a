package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
)

const rereadWithin = 10 * time.Second

var errRead = errors.New("the record has been read")

// rereader returns the means for a late final to read a record again. If the other replicas have trimmed that, the final panics.
// Every run that has it ends first, so that nothing is taken from it.
func (r *replica) rereader(run context.Context, sequence uint64) func() (sector.Record, error) {
	return func() (record sector.Record, err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(run), rereadWithin) // the other half of a division may need it too
		defer cancel()
		err = r.Log.Follow(ctx, r.id, sequence, func(entry log.Entry) (err error) {
			record, err = packed.Decode(entry.Data)
			return cmp.Or(err, errRead)
		})
		if errors.Is(err, errRead) {
			return record, nil
		}
		if err = fmt.Errorf("reading record %d of %s again: %w", sequence, r.id, err); run.Err() == nil {
			r.endRun(err)
		}
		r.disinherit(r.id, sequence, err)
		return record, err
	}
}

// disinherit makes the sectors that have divided from one since a record start again from history.
func (s *Set) disinherit(id string, sequence uint64, cause error) {
	for _, fork := range s.Forks() {
		index, known := s.Layout().SectorIndex(fork.To)
		if !known || fork.From != id || fork.FirstSequence <= sequence {
			continue
		}
		s.Bequeath(fork, nil)
		if half := s.local(index); half != nil {
			half.endRun(cause)
		}
		s.disinherit(fork.To, sequence, cause)
	}
}
