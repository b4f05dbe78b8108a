package outage

import "container/heap"

// queue runs events in order of time, and those of one time in the order in which they were put in.
type queue struct {
	nowMs  int64
	events events
	count  int
}

type event struct {
	timeMs int64
	serial int
	do     func()
}

func (q *queue) at(timeMs int64, do func()) {
	q.count++
	heap.Push(&q.events, event{max(timeMs, q.nowMs), q.count, do})
}

func (q *queue) runUntil(timeMs int64) {
	for len(q.events) > 0 && q.events[0].timeMs <= timeMs {
		next := heap.Pop(&q.events).(event)
		q.nowMs = next.timeMs
		next.do()
	}
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].timeMs < e[j].timeMs || e[i].timeMs == e[j].timeMs && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
