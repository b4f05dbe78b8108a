package node

import (
	"context"
	"net/http"
	"path/filepath"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/sleep"
)

// Empty nodes cannot tell a new cluster from one whose other nodes are out of reach, and a second cluster would lose what
// it acknowledged. So they found one only with an administrator's permit: a file, which is removed once there is a cluster.

// FoundingPermitFile is the permit's name in a data directory.
const FoundingPermitFile = "found"

// PermitFounding lets the node of a data directory found a cluster, unless it hears of one first.
func PermitFounding(dataDir string) error {
	if err := disk.MkdirAll(dataDir, 0o700); err != nil {
		return err
	}
	return wholefile.Write(filepath.Join(dataDir, FoundingPermitFile), nil)
}

// founderFile says that a restored node has heard from every other that there is no cluster. So the one that it then joins goes
// on from its backup, even if it is killed meanwhile. Without the file, the cluster ran before it came, and takes nothing from it.
const founderFile = "founder"

// mayFound is asked once every node has said that it knows of no cluster.
func (n *node) mayFound() bool {
	if n.saveOldHistory() != nil {
		return false
	}
	if n.restored && !n.foundsFromBackup() && wholefile.Write(filepath.Join(n.config.DataDir, founderFile), nil) != nil {
		return false
	}
	return n.hasFile(FoundingPermitFile)
}

func (n *node) foundsFromBackup() bool { return n.hasFile(founderFile) }

func (n *node) hasFile(name string) bool {
	_, err := disk.Stat(filepath.Join(n.config.DataDir, name))
	return err == nil
}

func (n *node) founded() bool {
	_, known := n.log.Cluster()
	return known
}

func (n *node) spendFoundingPermit(ctx context.Context) {
	for !n.founded() {
		if !sleep.For(ctx, 100*time.Millisecond) {
			return
		}
	}
	_ = disk.Remove(filepath.Join(n.config.DataDir, FoundingPermitFile)) // most often there is none
}

// found judges a token by this node's own files while there is no cluster that could confirm it.
func (n *node) found(g *guard) http.HandlerFunc {
	report := func(w http.ResponseWriter, _ *http.Request) {
		answer.JSON(w, http.StatusOK, map[string]bool{"founded": n.founded()})
	}
	confirmed := g.admin(report)
	return func(w http.ResponseWriter, r *http.Request) {
		if _, given := bearerToken(r); !given || n.founded() {
			confirmed(w, r)
			return
		}
		if credential.Caller(r.Context()).Role != credential.Admin {
			answer.Errorf(w, http.StatusForbidden, "founding needs the role admin: use the administrator's token that `coastpic init` wrote for these nodes")
			return
		}
		if n.coastFlaw != nil {
			answer.Errorf(w, http.StatusConflict, "mend the coast file of %s, and restart it: %v", n.config.Name, n.coastFlaw)
			return
		}
		if err := PermitFounding(n.config.DataDir); err != nil {
			answer.Errorf(w, http.StatusServiceUnavailable, "writing to the data directory: %v", err)
			return
		}
		if n.founded() { // meanwhile, so nothing else would remove the permit
			n.spendFoundingPermit(r.Context())
		}
		report(w, r)
	}
}
