package offline

import (
	"iter"

	"coastpic/internal/sector"
)

// pipelineMs is how much of the log's time passes between a cut and the use of its pictures.
// Meanwhile the two memories' steps and the admission of scans run side by side.
const pipelineMs = 1000

// pipeline computes cuts on many cores and returns them in order.
type pipeline struct {
	jobs    []job
	workers chan struct{}
}

type job struct {
	cut   *sector.Cut
	cutMs int64
	done  chan struct{}
}

func (p *pipeline) start(cut *sector.Cut, cutMs int64) {
	j := job{cut: cut, cutMs: cutMs, done: make(chan struct{})}
	p.jobs = append(p.jobs, j)
	go func() {
		p.workers <- struct{}{}
		cut.Digest() // which makes every picture
		<-p.workers
		close(j.done)
	}()
}

// finished waits for, and yields, the cuts that were made by a time.
func (p *pipeline) finished(cutByMs int64) iter.Seq[*sector.Cut] {
	return func(yield func(*sector.Cut) bool) {
		for len(p.jobs) > 0 && p.jobs[0].cutMs <= cutByMs {
			j := p.jobs[0]
			p.jobs[0], p.jobs = job{}, p.jobs[1:]
			<-j.done
			if !yield(j.cut) {
				return
			}
		}
	}
}
