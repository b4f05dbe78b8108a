package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/api"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	finishEvery, finishWithin = 2 * time.Second, 20 * time.Second
	// A desk is asked on this subject and its node's name, about the sector that a header names. Another header has its error.
	deskSubject, sectorHeader, errorHeader = "node.desk.", "Sector", "Error"
)

// finishWrites has each sector that this node leads take up the operators' acts that have reached only other sectors.
func (n *node) finishWrites(ctx context.Context) error {
	if _, err := n.log.Conn().Subscribe(deskSubject+n.config.Name, func(m *nats.Msg) { n.answerDesk(ctx, m) }); err != nil {
		return fmt.Errorf("listening to the other desks: %w", err)
	}
	for sleep.For(ctx, finishEvery) {
		for index := range n.layout().Sectors {
			if _, leader := n.replicas.Placement(index); leader != n.config.Name || !n.replicas.Current(index) {
				continue
			}
			round, cancel := context.WithTimeout(ctx, finishWithin)
			if err := n.desk.FinishWrites(round, deskLogs{n}, index); err != nil {
				n.logger.Debug("could not compare operators' acts with every sector", "sector", n.layout().Sectors[index].ID, "error", err)
			}
			cancel()
		}
	}
	return nil
}

func (n *node) answerDesk(ctx context.Context, question *nats.Msg) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	reply, err := nats.NewMsg(question.Reply), replica.ErrNotCurrent
	if index, known := n.layout().SectorIndex(question.Header.Get(sectorHeader)); known {
		reply.Data, err = n.desk.Answer(ctx, index, question.Data)
	}
	if err != nil {
		reply.Header.Set(errorHeader, err.Error())
	}
	_ = question.RespondMsg(reply) // the asker tries again
}

// deskLogs are the sectors' logs as the node's desk sees them.
type deskLogs struct{ *node }

func (n deskLogs) Ask(ctx context.Context, index int, question []byte) ([]byte, error) {
	current := slices.DeleteFunc(slices.Clone(n.replicas.Statuses(index)), func(s replica.Status) bool { return s.Phase != replica.Current })
	if len(current) == 0 {
		return nil, replica.ErrNotCurrent
	}
	ctx, cancel := context.WithTimeout(ctx, actWithin)
	defer cancel()
	asked := &nats.Msg{Subject: deskSubject + current[rand.IntN(len(current))].Node, Data: question, Header: nats.Header{sectorHeader: {n.layout().Sectors[index].ID}}}
	reply, err := n.log.Conn().RequestMsgWithContext(ctx, asked)
	if err != nil {
		return nil, err
	}
	if problem := reply.Header.Get(errorHeader); problem != "" {
		return nil, errors.New(problem)
	}
	return reply.Data, nil
}

func (n deskLogs) Act(ctx context.Context, index int, act api.Act) (sector.Receipt, error) {
	receipt, err := n.replicas.Act(ctx, index, act)
	if err == nil {
		n.logger.Info("finished a write that had stopped halfway", "id", act.ID, "kind", act.Kind, "by", act.By, "sector", n.layout().Sectors[index].ID, "verdict", receipt.Verdict)
	}
	return receipt, err
}
