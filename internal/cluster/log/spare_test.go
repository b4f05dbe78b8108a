package log

import (
	"errors"
	"os"
	"testing"
	"time"
)

func (p *process) awaitFounded() {
	eventually(p.c.t, func() error {
		var founded bool
		if err := p.call("Founded", Order{Region: spare}, &founded); err != nil || founded {
			return err
		}
		return errors.New("the spare is not founded")
	})
}

// A log is made while c is away, and then b loses its disk.
func TestALogThatAReplicaHasMissedIsNotFoundedAndHoldsNobodyAtTheGate(t *testing.T) {
	cl, a, b, c := lagging(t)
	eventually(t, func() error {
		c.cutOff(false)
		awaitReady(cl.nodes...)
		time.Sleep(newsTakes)
		c.cutOff(true)
		return a.call("Create", Order{Region: spare}, new(bool))
	})
	cl.regions, cl.acknowledged[spare] = append(cl.regions, spare), map[uint64]string{}
	a.write(20)
	time.Sleep(newsTakes)
	var founded bool
	if must(t, a.call("Founded", Order{Region: spare}, &founded)); founded {
		t.Fatal("it counts as founded without c")
	}
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))
	time.Sleep(2 * silentAfter) // a gives up the lead
	c.cutOff(false)
	start(b)
	for _, p := range cl.nodes {
		p.awaitFounded()
	}
	cl.check(a, b, c)
}
