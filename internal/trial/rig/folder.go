package rig

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"
)

// StartIn is Start for a folder that has a coast.json, and may have held a cluster before. program is the command that stands for coastpic.
func StartIn(t testing.TB, dir string, nodes int, program ...string) *Cluster {
	t.Helper()
	c := &Cluster{t: t, Dir: filepath.Join(dir, "cluster"), CoastFile: filepath.Join(dir, "coast.json")}
	c.upCommand = slices.Concat(program, []string{"up", "--coast", c.CoastFile, "--nodes", strconv.Itoa(nodes), "--dir", c.Dir})
	ShowLogsOnFailure(t, c.Dir)
	c.RunUp()
	return c
}
