package faults

import (
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/disk"
)

// target is what a fault strikes.
type target struct {
	*cluster
	machine
	index  int
	chance *rand.Rand
}

// mend ends a fault.
type mend func() error

// kind is one thing that can happen to one machine.
type kind struct {
	name   string
	strike func(target) (mend, error)
	// forgets marks the loss of what was durable. Only a minority may have forgotten at any time.
	forgets     bool
	needsVolume bool
}

var (
	killed     = kind{name: "kill", strike: kill}
	restarted  = kind{name: "restart", strike: restart}
	frozen     = kind{name: "freeze", strike: target.freeze}
	powerLost  = kind{name: "power loss", strike: losePower, needsVolume: true}
	cutOff     = kind{name: "partition", strike: links(condition{Cut: true}, condition{Cut: true})}
	emptyDisk  = kind{name: "empty disk", strike: whileDown(emptyTheDisk), forgets: true}
	oldDisk    = kind{name: "old disk", strike: restoreOldDisk, forgets: true}
	flippedBit = kind{name: "flipped bit", strike: whileDown(flipBit), forgets: true}
	clockAhead = kind{name: "clock ahead", strike: stepClock(+1)}

	kinds = []kind{
		killed, frozen, powerLost, cutOff, emptyDisk, oldDisk, flippedBit, clockAhead,
		{name: "cut file", strike: whileDown(cutFile), forgets: true},
		{name: "clock behind", strike: stepClock(-1)},
		{name: "partition, unheard", strike: links(condition{Cut: true}, condition{})},
		{name: "partition, deaf", strike: links(condition{}, condition{Cut: true})},
		{name: "partition of one link", strike: cutOneLink},
		{name: "partition, flapping", strike: flap},
		{name: "delay and loss", strike: links(poorLink, poorLink)},
		{name: "slow disk", strike: target.slowDisk, needsVolume: true},
		{name: "full disk", strike: target.fillDisk, needsVolume: true},
	}
	poorLink = condition{Delay: 80 * time.Millisecond, Loss: 0.05}
)

func kill(t target) (mend, error) {
	t.kill()
	return t.start, nil
}

func restart(t target) (mend, error) {
	t.stop()
	return t.start, nil
}

func losePower(t target) (mend, error) {
	return t.start, t.losePower()
}

func (t target) setLinks(others []int, out, in condition) {
	for _, other := range others {
		t.setLink(t.index, other, out)
		t.setLink(other, t.index, in)
	}
}

func (t target) heal() error {
	t.setLinks(t.others(t.index), condition{}, condition{})
	return nil
}

func links(out, in condition) func(target) (mend, error) {
	return func(t target) (mend, error) {
		t.setLinks(t.others(t.index), out, in)
		return t.heal, nil
	}
}

func cutOneLink(t target) (mend, error) {
	t.setLinks(t.others(t.index)[t.chance.IntN(len(t.machines)-1):][:1], condition{Cut: true}, condition{Cut: true})
	return t.heal, nil
}

func flap(t target) (mend, error) {
	period := time.Duration(300+t.chance.IntN(900)) * time.Millisecond // about as long as an election
	return repeat(func() error {
		t.setLinks(t.others(t.index), condition{Cut: true}, condition{Cut: true})
		time.Sleep(period)
		defer time.Sleep(period / 2)
		return t.heal()
	}), nil
}

// repeat does something at least once, and until it fails or is mended.
func repeat(do func() error) mend {
	stop, ended := make(chan struct{}), make(chan error)
	go func() {
		for {
			err := do()
			select {
			case <-stop:
			default:
				if err == nil {
					continue
				}
			}
			ended <- err
			return
		}
	}()
	return func() error { close(stop); return <-ended }
}

func stepClock(sign int64) func(target) (mend, error) {
	steps := []time.Duration{400 * time.Millisecond, 3 * time.Second, 30 * time.Second, time.Hour}
	return func(t target) (mend, error) {
		return t.stepClock(time.Duration(sign * int64(steps[t.chance.IntN(len(steps))])))
	}
}

// stepClock notes the step, so that the checker can be told when most clocks are wrong together.
func (t target) stepClock(step time.Duration) (mend, error) {
	setRight, err := t.machine.stepClock(step)
	t.clockSteps = append(t.clockSteps, step)
	return func() error {
		at := slices.Index(t.clockSteps, step)
		t.clockSteps = slices.Delete(t.clockSteps, at, at+1)
		return setRight()
	}, err
}

// mostClocksAhead returns the step that a majority of the clocks have reached.
func (c *cluster) mostClocksAhead() time.Duration {
	if spare := len(c.clockSteps) - (len(c.machines)/2 + 1); spare >= 0 {
		return max(0, slices.Sorted(slices.Values(c.clockSteps))[spare])
	}
	return 0
}

func whileDown(change func(target) error) func(target) (mend, error) {
	return func(t target) (mend, error) {
		t.kill()
		return t.start, change(t)
	}
}

func emptyTheDisk(t target) error { return disk.RemoveAll(t.dataDir()) }

// restoreOldDisk takes a snapshot, lets the node go on voting, and then puts the snapshot back.
func restoreOldDisk(t target) (mend, error) {
	const age = 2 * time.Second
	putBack, err := t.copyData()
	if err != nil {
		return nil, err
	}
	time.Sleep(age)
	t.kill()
	return t.start, errors.Join(emptyTheDisk(t), putBack())
}

func flipBit(t target) error {
	return t.damage(func(content []byte) []byte {
		content[t.chance.IntN(len(content))] ^= 1 << t.chance.IntN(8)
		return content
	})
}

func cutFile(t target) error {
	return t.damage(func(content []byte) []byte { return content[:t.chance.IntN(len(content))] })
}

// damage changes the logs' newest write-ahead file, or one that holds their records, and one file of any sort. Sorts are
// told by the ends of their names, so that rare ones get their turn.
func (t target) damage(change func([]byte) []byte) error {
	bySort := map[string][]string{}
	err := eachFile(t.dataDir(), func(path string) error {
		info, err := disk.Stat(path)
		// Nothing reads what is set aside, so damage there would be no fault.
		if err == nil && info.Size() > 0 && !strings.Contains(path, "/set-aside/") {
			bySort[filepath.Ext(path)] = append(bySort[filepath.Ext(path)], path)
		}
		return err
	})
	const writeAhead, records = ".log", ".blob"
	bySort[writeAhead] = bySort[writeAhead][max(0, len(bySort[writeAhead])-1):] // nothing reads the older ones
	ofLogs, sorts := []string{writeAhead, records}[t.chance.IntN(2)], slices.Sorted(maps.Keys(bySort))
	if len(bySort[ofLogs]) == 0 {
		ofLogs = writeAhead
	}
	for _, sort := range slices.Compact([]string{ofLogs, sorts[t.chance.IntN(len(sorts))]}) {
		if len(bySort[sort]) == 0 {
			return errors.New("the node has no write-ahead log to damage")
		}
		path := bySort[sort][t.chance.IntN(len(bySort[sort]))]
		content, readErr := disk.ReadFile(path)
		if readErr != nil {
			return readErr
		}
		t.remark("damaging " + path)
		err = errors.Join(err, disk.WriteFile(path, change(content), 0o600))
	}
	return err
}

func eachFile(dir string, visit func(path string) error) error {
	entries, err := disk.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.IsDir() {
			err = errors.Join(err, eachFile(path, visit))
		} else {
			err = errors.Join(err, visit(path))
		}
	}
	return err
}
