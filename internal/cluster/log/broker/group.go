package broker

import (
	"reflect"
	"sync"
	"time"
	"unsafe"
)

//go:linkname cancelCatchUp github.com/nats-io/nats-server/v2/server.(*raft).cancelCatchup
func cancelCatchUp(group unsafe.Pointer)

//go:linkname campaign github.com/nats-io/nats-server/v2/server.(*raft).campaign
func campaign(group unsafe.Pointer, after time.Duration) error

// RestartCatchUp makes a follower ask its leader afresh for what it lacks. It changes no entry, term or vote.
func RestartCatchUp(group Group) { locked(group, cancelCatchUp) }

// Campaign fires a follower's election timer. The group's own CampaignImmediately is not safe: it
// would count the votes of empty logs.
func Campaign(group Group) {
	locked(group, func(raft unsafe.Pointer) { _ = campaign(raft, time.Millisecond) }) // it fails if this node leads
}

// VouchForEmptyLog makes this member's vote count as any other, until it gets its first entry. Of an empty log
// that was there at a start, JetStream ignores the vote unless every member has voted.
func VouchForEmptyLog(group Group) {
	locked(group, func(unsafe.Pointer) {
		if raft := reflect.ValueOf(group); *field[uint64](raft, "pindex") == 0 {
			*field[bool](raft, "initializing") = true
		}
	})
}

func locked(group Group, do func(raft unsafe.Pointer)) {
	lock := group.(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	do(reflect.ValueOf(group).UnsafePointer())
}
