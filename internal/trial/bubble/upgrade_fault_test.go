package bubble_test

import (
	"testing"
	"time"

	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestARollingUpgradeMissesNoMailThoughTheLastOldNodeDies(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S-723")
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 3)
		upgrade := func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start() }
		each(c, upgrade, 0)
		time.Sleep(3 * time.Second)
		sleepIntoStretch(10_200)
		each(c, (*virtual.Machine).Kill, 2)
		each(c, upgrade, 1)
		time.Sleep(20 * time.Second)
		checkLaterFinalsHaveAllMail(t, c)
	})
}
