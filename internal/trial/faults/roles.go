package faults

import (
	"errors"
	"net/http"
	"slices"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
)

// A recorder that was needed computes until the others have long been well, so the other sets mostly strike replicas that all compute.

// cast is the nodes of one sector while a replica of it records.
type cast struct {
	recorder  int
	computing []int
}

// roleSet strikes each role alone, and again just as a recorder is called on to compute.
func (d *director) roleSet() (episodes []episode) {
	forgetting := pick(d, emptyDisk, oldDisk, flippedBit)
	for _, play := range []func(*director, cast){
		loseOneThatComputes(killed), loseOneThatComputes(frozen), loseOneThatComputes(emptyDisk), loseOneThatComputes(pick(d, d.kinds...)),
		loseTheRecorder(frozen), loseTheRecorder(forgetting), loseTheRecorder(pick(d, d.kinds...)),
		loseAllThatCompute(pick(d, killed, frozen, cutOff, d.harshestEnd())),
		duringRecall(pick(d, killed, cutOff, forgetting), pick(d, killed, frozen, cutOff)),
		leaveTheRecorderTheOnlyDisk(forgetting),
	} {
		episodes = append(episodes, func(d *director) {
			if c := d.awaitRecorder(); !d.over() {
				play(d, c)
			}
		})
	}
	d.shuffle(episodes)
	return episodes
}

func (d *director) awaitRecorder() (c cast) {
	first := d.chance.IntN(1 << 16)
	d.insist(func() error {
		var status node.Status
		if err := d.admin.Ask(d.ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
			return err
		}
		for i := range status.Sectors {
			heard := status.Sectors[(first+i)%len(status.Sectors)].Heard
			if at := slices.IndexFunc(heard, replica.Status.Records); at >= 0 && len(heard) == d.replicas {
				c.recorder = d.named(heard[at].Node)
				for _, s := range slices.Delete(heard, at, at+1) {
					c.computing = append(c.computing, d.named(s.Node))
				}
				return nil
			}
		}
		return errors.New("no replica has gone back to recording")
	})
	d.wait(0, 15) // for any stage of a stretch
	return c
}

func loseOneThatComputes(k kind) func(*director, cast) {
	return func(d *director, c cast) {
		end := d.strike(k, "of one that computes", pick(d, c.computing...))
		d.wait(1, 20)
		end()
	}
}

func loseTheRecorder(k kind) func(*director, cast) {
	return func(d *director, c cast) {
		end := d.strike(k, "of a recorder", c.recorder)
		d.wait(1, 20)
		end()
	}
}

func loseAllThatCompute(k kind) func(*director, cast) {
	return func(d *director, c cast) {
		end := d.strike(k, "of all that compute", c.computing...)
		d.wait(2, 8)
		end()
	}
}

// duringRecall strikes a second node while the recorder recovers: that itself, or the one whose snapshot it needs.
func duringRecall(first, second kind) func(*director, cast) {
	return func(d *director, c cast) {
		endFirst := d.strike(first, "overlapping", c.computing[0])
		d.wait(1, 4)
		endSecond := d.strike(second, "overlapping", pick(d, c.recorder, c.computing[1]))
		d.wait(1, 4)
		endFirst()
		d.wait(0, 2)
		endSecond()
	}
}

// leaveTheRecorderTheOnlyDisk has one that computes miss some reports, and the other forget them.
func leaveTheRecorderTheOnlyDisk(k kind) func(*director, cast) {
	return func(d *director, c cast) {
		endLag := d.strike(killed, "overlapping", c.computing[0])
		d.wait(1, 3)
		d.strike(k, "overlapping", c.computing[1])()
		d.wait(0, 2)
		endLag()
	}
}
