package faults

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/promises"
)

// administering quarantines a site as another episode begins, and releases it afterwards.
func administering(meanwhile episode) episode {
	return func(d *director) {
		site := "/v1/sites/" + pick(d, slices.Sorted(maps.Keys(d.access.SiteTokens))...)
		after := time.Duration(d.chance.Int64N(int64(time.Second)))
		var asking sync.WaitGroup
		asking.Go(func() {
			d.sleep(after)
			_ = d.admin.Ask(d.ctx, http.MethodPost, site+"/quarantine", nil, &struct{}{}) // the fault may fail it
		})
		d.wait(0, 1)
		meanwhile(d)
		asking.Wait()
		d.recover()
		d.insist(func() error { return d.admin.Ask(d.ctx, http.MethodPost, site+"/release", nil, &struct{}{}) })
	}
}

// insist repeats a command, as an administrator would. A cluster that never takes it has not recovered.
func (d *director) insist(command func() error) {
	for began := time.Now(); !d.over(); d.sleep(time.Second) {
		err := command()
		if err == nil {
			return
		} else if time.Since(began) > promises.RecoverWithin {
			d.stuck = err
		}
	}
}

// admitAfterReboot lets a log go on whose one replica is dead while another has been rebooted. No disk is old, so that must lose nothing.
func admitAfterReboot(d *director) {
	dead := d.victim()
	end := d.strike(killed, "overlapping", dead)
	d.wait(1, 3)
	d.strike(powerLost, "overlapping", d.another(dead))()
	d.wait(2, 4)
	d.admit(d.others(dead)...)
	d.wait(3, 6)
	end()
	d.recover()
	d.wait(2, 3) // for every log to commit, which spends the word
}

// needlessAdmit gives the word to a sound node, and then leaves that alone. It must not go on by itself.
func needlessAdmit(k kind) episode {
	return func(d *director) {
		index := d.victim()
		d.admit(index)
		d.wait(3, 4)
		end := d.strike(k, "of a majority", d.others(index)...)
		d.wait(2, 5)
		end()
	}
}

func (d *director) admit(nodes ...int) {
	for _, index := range nodes {
		if m := d.machines[index]; !d.over() {
			m.remark("admit")
			d.err = log.Admit(settings.Node{DataDir: m.dataDir()}.LogDir())
		}
	}
}
