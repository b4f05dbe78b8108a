package log

import (
	"encoding/json"
	"slices"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// A cluster grows without new files for its running nodes. So the nodes that a configuration lists can all be empty, while
// others that it does not list have every log. A node therefore notes those others away from its data, and before it takes the
// cluster to be new it asks them too. In case the note is lost with the disk, it also gives them the time to dial it.

// joiners is that note. It holds only for the configuration that it was made under: a newer one is an administrator's word.
type joiners struct {
	Configured []string `json:"configured"`
	Joined     []string `json:"joined"`
}

// joinedVoters returns the voters that the cluster last had beside the configured ones.
func (l *Log) joinedVoters() []string {
	var noted joiners
	text, _ := disk.ReadFile(l.config.JoinersFile) // there is none until one has joined
	if json.Unmarshal(text, &noted) != nil || !slices.Equal(noted.Configured, l.config.voters()) {
		return nil
	}
	return noted.Joined
}

// joinerKeeper returns what keeps the note up to date. It tries each change once, since the folder may be read-only.
func (l *Log) joinerKeeper() func() {
	kept := l.joinedVoters()
	return func() {
		d, configured := l.peers.directory(), l.config.voters()
		joined := slices.DeleteFunc(slices.Clone(d.Nodes), func(node string) bool { return slices.Contains(configured, node) })
		if l.config.JoinersFile == "" || !d.begun() || slices.Equal(joined, kept) {
			return
		}
		kept = joined
		text, _ := json.Marshal(joiners{configured, joined}) // it has only strings
		if err := wholefile.Write(l.config.JoinersFile, text); err != nil {
			l.config.Logger.Warn("could not note which nodes have joined: give this node the newest node.yaml", "error", err)
		}
	}
}

// mayYetBeDialled reports whether a running node that this one does not know of could still be about to find it.
func (l *Log) mayYetBeDialled() bool {
	return len(l.config.Peers) > 1 && time.Since(l.opened) < l.config.DialledWithin
}
