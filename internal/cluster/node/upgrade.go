package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/kept"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/coast"
	"coastpic/internal/migrate"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// settledAfter is how long a node has served under its rules before it lets go of what only the rules before needed.
const settledAfter = 10 * time.Minute

func rulesOf(layout *coast.Layout, edition string) string {
	return strings.Replace(sector.Rules(layout), "/", edition+"/", 1)
}

func (n *node) rules() string { return rulesOf(n.founding, n.host.Edition()) }

func (n *node) programs() kept.Programs {
	return kept.Programs{Dir: filepath.Join(n.config.DataDir, "programs"), Host: n.host}
}

func (n *node) earlier() migrate.Folder {
	return migrate.Folder{
		Node: n.config.Name, DataDir: n.config.DataDir, HistoryDir: n.config.HistoryDir(), Logger: n.logger,
		Cluster: func() (string, bool) { return n.log.Cluster() },
	}
}

// keepProgram readies the node for its next upgrade.
func (n *node) keepProgram(ctx context.Context) {
	for ok := n.config.RunsSectors(); ok; ok = sleep.For(ctx, time.Minute) {
		err := n.programs().Keep(n.rules(), n.founding)
		if err == nil {
			return
		}
		n.logger.Error("could not keep a copy of this program, so an upgrade needs a node that still runs it", "error", err)
	}
}

// markFormat waits until this program's rules are in force. Until then it has written nothing that the release before cannot read.
func (n *node) markFormat(ctx context.Context) {
	rules := n.rules()
	inForce := func(s replica.Status) bool { return s.InForce == rules }
	for n.config.RunsSectors() && sleep.For(ctx, 100*time.Millisecond) {
		begun := false
		for index := range n.layout().Sectors {
			begun = begun || slices.ContainsFunc(n.replicas.Statuses(index), inForce)
		}
		if !begun {
			continue
		}
		err := backups.MarkFormat(n.config.HistoryDir())
		if err == nil {
			return
		}
		n.logger.Warn("could not mark the format of the data directory, and will try again", "error", err)
		sleep.For(ctx, 10*time.Second)
	}
}

// clearAfterUpgrade does not wait for the node's own copy, which may need the room.
func (n *node) clearAfterUpgrade(ctx context.Context) {
	if !n.config.RunsSectors() {
		return
	}
	for since := time.Now(); time.Since(since) < settledAfter; {
		if !sleep.For(ctx, 10*time.Second) {
			return
		}
		if n.replicas.Ready() != nil || n.history.Ready() != nil {
			since = time.Now()
		}
	}
	if err := errors.Join(n.programs().KeepOnly(n.rules()), n.earlier().Clear()); err != nil {
		n.logger.Warn("could not delete what earlier programs have left", "error", err)
	}
}

// FinishRecords is what a later program runs this one's kept copy for. The edition is as in host.Host.
func FinishRecords(ctx context.Context, folder, edition string, input io.Reader) error {
	rules, layout, err := kept.Read(folder)
	if err != nil {
		return fmt.Errorf("%s is not the folder of a kept program: %w", folder, err)
	}
	if own := rulesOf(layout, edition); own != rules {
		return fmt.Errorf("the folder is of %s, and this program's rules are %s", rules, own)
	}
	return archive.Finish(ctx, archive.Config{Layout: layout, Rules: rules, Logger: slog.New(slog.DiscardHandler)}, input)
}
