package share

import (
	"context"
	"time"
)

// Cores are those that one holder's requests may keep busy. Go has no priorities, so a hundred goroutines that
// each had a long list to write would take nearly all of a node from its pictures.
type Cores chan struct{}

type coresKey struct{}

// WithCores returns a context for one of the holder's requests.
func WithCores(request context.Context, cores Cores) context.Context {
	return context.WithValue(request, coresKey{}, cores)
}

// Compute does some work for a request, once one of its holder's cores is free. The work must wait for nothing.
// It reports false, and does nothing, if the request ends first.
func Compute(request context.Context, work func()) (done bool) {
	if cores, bounded := request.Value(coresKey{}).(Cores); bounded {
		select {
		case cores <- struct{}{}:
			defer func() { <-cores }()
		case <-request.Done():
			return false
		}
	}
	defer ChargeSince(request, time.Now())
	work()
	return true
}
