package node

import (
	"context"
	"errors"
	"slices"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
	"coastpic/internal/migrate"
)

// openDirectory starts from the tokens that the cluster was set up with, and what the node has kept of the directory.
func (n *node) openDirectory(ctx context.Context) (restored bool) {
	kept, err := mirror.ReadCopy(n.config.DataDir)
	earlier, earlierErr := migrate.Credentials(n.config.DataDir)
	if err = errors.Join(err, earlierErr); err != nil {
		n.logger.Warn("the copy of the directory cannot be read, and will be made again from the log", "error", err)
	}
	if kept.Empty() {
		kept = earlier
	}
	table := credential.NewTable(n.credentials)
	n.directory = mirror.New(mirror.Config{
		Node: n.config.Name, Dir: n.config.DataDir, Identity: n.identity, Vouchers: min(n.config.ReplicasOfEach(), 2),
		CheckPeer: table.CheckPeer, Sectors: n.sectorStates, Copied: n.copiedEverywhere, Logger: n.logger,
		Learn:      func(facts []*directory.Fact) { n.siteList.Learn(facts); table.Learn(facts) },
		Founder:    func() bool { return n.log.BeganCluster() || n.restored && n.foundsFromBackup() },
		StartAgain: func(why string) { n.startAgain(ctx, why) },
	}, kept)
	n.directory.Offer(earlier.State)
	n.ledger = &credential.Ledger{Table: table, Directory: n.directory}
	return kept.Backup && !kept.Empty()
}

// sectorStates describes every log that a sector has, or will have once a division is made.
func (n *node) sectorStates() []log.State {
	return slices.DeleteFunc(n.log.Logs(), func(s log.State) bool { return s.ID == logbook.LogName })
}
