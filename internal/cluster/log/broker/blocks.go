package broker

import (
	"reflect"
	"sync"
	"unsafe"
)

// blockBytes is the size of the files in which a stream and its Raft log keep their messages. The newest of
// each is also in memory, and is read again whole whenever the collector has dropped it. JetStream's
// choice of 8 and 4 MB is for a few large streams, and no option gives less than 4.
const blockBytes = 1 << 20

// UseSmallBlocks sets the size of the blocks that a stream begins from now on.
func (s Stream) UseSmallBlocks() { useSmallBlocks(reflect.ValueOf(s.store)) }

// UseSmallBlocks does the same for a group's Raft log.
func UseSmallBlocks(group Group) {
	useSmallBlocks(reflect.ValueOf(group).Elem().FieldByName("wal").Elem())
}

func useSmallBlocks(fileStore reflect.Value) {
	address := func(field reflect.Value) unsafe.Pointer { return field.Addr().UnsafePointer() }
	lock := (*sync.RWMutex)(address(fileStore.Elem().FieldByName("mu")))
	lock.Lock()
	defer lock.Unlock()
	*(*uint64)(address(fileStore.Elem().FieldByName("fcfg").FieldByName("BlockSize"))) = blockBytes
}
