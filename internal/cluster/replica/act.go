package replica

import (
	"context"
	"encoding/json"

	"coastpic/api"
	"coastpic/internal/sector"
)

// Act logs an act in a sector. It returns once a majority has it on disk and a replica has applied it: this
// node's too, if it has a current one. After an error it may or may not be in the log, so send it again with the same id.
func (s *Set) Act(ctx context.Context, index int, act api.Act) (receipt sector.Receipt, err error) {
	sequence, err := s.Append(ctx, index, sector.Record{Act: &act})
	if err != nil {
		return receipt, err
	}
	if local := s.local(index); local != nil && local.current() {
		if err := awaitCount(ctx, &local.applied, sequence); err != nil {
			return receipt, err
		}
	}
	answer, err := s.answer(ctx, index, sequence)
	if err != nil {
		return receipt, err
	}
	err = json.Unmarshal(answer, &receipt)
	return receipt, err
}
