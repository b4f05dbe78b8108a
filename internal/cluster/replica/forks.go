package replica

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// Each replica tells all the nodes of the divisions that it knows when its sites change, and now and then again for those
// that have started since.

const (
	forksSubject     = "replica.forks"
	repeatForksEvery = time.Second
)

type forkNews struct {
	Sector  string           `json:"sector"`
	Forks   []sector.Fork    `json:"forks,omitempty"`
	GivenUp []coast.Division `json:"given_up,omitempty"`
}

func (s *Set) repeatForks(ctx context.Context) {
	for sleep.For(ctx, repeatForksEvery) {
		for index := range s.replicas {
			if s.Current(index) {
				s.tellForks(index)
			}
		}
	}
}

func (s *Set) tellForks(index int) {
	text, _ := json.Marshal(forkNews{s.idOf(index), s.Forks(), s.GivenUp()}) // it has only strings and integers
	_ = s.Log.Conn().Publish(forksSubject, text)                             // it is repeated
}

func (s *Set) hearForks(message *nats.Msg) {
	var news forkNews
	if json.Unmarshal(message.Data, &news) != nil {
		return
	}
	// This node's own forks are checked too: it may be the only one that knows of a division which was given up.
	if err := errors.Join(s.giveUp(news.GivenUp), s.learnForks(slices.Concat(s.Forks(), news.Forks))); err != nil {
		s.Logger.Error("the news of the divisions is passed over", "error", err)
		return
	}
	if index, known := s.Layout().SectorIndex(news.Sector); known && s.HearForks != nil {
		s.HearForks(index, news.Forks)
	}
}
