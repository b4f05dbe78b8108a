package broker

import (
	"reflect"
	"sync"
	"unsafe"
)

//go:linkname cancelCatchUp github.com/nats-io/nats-server/v2/server.(*raft).cancelCatchup
func cancelCatchUp(group unsafe.Pointer)

// RestartCatchUp makes a follower ask its leader afresh for what it lacks. It changes no entry, term or vote.
func RestartCatchUp(group Group) {
	lock := group.(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	cancelCatchUp(reflect.ValueOf(group).UnsafePointer())
}
