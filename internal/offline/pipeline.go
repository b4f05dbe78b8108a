package offline

import (
	"iter"

	"coastpic/internal/region"
)

// pipelineMs is how much of the log's time passes between a cut and the use of its picture. Logging
// a handover whenever it was ready would make the result depend on the scheduler. Waiting for it at
// once would leave all cores but one idle. So it is logged at a fixed time, well before it takes effect.
const pipelineMs = 1000

// pipeline computes pictures on many cores and returns them in the order of their cuts.
type pipeline struct {
	jobs      []*job
	workers   chan struct{}
	lastFinal []chan struct{} // for each region; closed once that final is computed
}

type job struct {
	Result
	handovers []region.Part
	cutMs     int64
	done      chan struct{}
}

func newPipeline(regions, workers int) *pipeline {
	return &pipeline{workers: make(chan struct{}, workers), lastFinal: make([]chan struct{}, regions)}
}

func (p *pipeline) start(index int, cut *region.Cut, cutMs int64) {
	j := &job{Result: Result{Region: index, Cut: cut}, cutMs: cutMs, done: make(chan struct{})}
	p.jobs = append(p.jobs, j)
	base := p.lastFinal[index]
	if cut.Final {
		p.lastFinal[index] = j.done
	}
	go func() {
		if base != nil {
			<-base // every cut builds on the final before it, and must not hold a worker while it waits
		}
		p.workers <- struct{}{}
		if cut.Proposed(); cut.Final {
			j.handovers = cut.Handovers()
		}
		<-p.workers
		close(j.done)
	}()
}

// finished waits for, and yields, the jobs that were cut by a time: together, those of one version of all regions.
func (p *pipeline) finished(cutByMs int64) iter.Seq[[]*job] {
	return func(yield func([]*job) bool) {
		for len(p.jobs) > 0 && p.jobs[0].cutMs <= cutByMs {
			var alike []*job
			for version := p.jobs[0].Cut.Version; len(p.jobs) > 0 && p.jobs[0].Cut.Version == version; p.jobs = p.jobs[1:] {
				<-p.jobs[0].done
				alike, p.jobs[0] = append(alike, p.jobs[0]), nil
			}
			if !yield(alike) {
				return
			}
		}
	}
}
