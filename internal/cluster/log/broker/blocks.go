package broker

import (
	"reflect"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

const (
	// blockBytes is the size of the files in which a stream and its Raft log keep their messages. The newest of
	// each is also in memory, and is read again whole whenever the collector has dropped it. JetStream's
	// choice of 8 and 4 MB is for a few large streams, and no option gives less than 4.
	blockBytes = 1 << 20
	// blockIdle is how long an unused block stays in memory, in place of 10 s. Records are read as they come.
	blockIdle = 700 * time.Millisecond
)

// UseSmallBlocks sets the size of the blocks that a stream begins from now on.
func (s Stream) UseSmallBlocks() { useSmallBlocks(reflect.ValueOf(s.store)) }

// UseSmallBlocks does the same for a group's Raft log.
func UseSmallBlocks(group Group) {
	useSmallBlocks(reflect.ValueOf(group).Elem().FieldByName("wal").Elem())
}

func useSmallBlocks(fileStore reflect.Value) {
	lock := field[sync.RWMutex](fileStore, "mu")
	lock.Lock()
	defer lock.Unlock()
	config := field[server.FileStoreConfig](fileStore, "fcfg")
	config.BlockSize, config.CacheExpire = blockBytes, blockIdle
}

// field reaches an unexported field. It panics if a new version has changed its name or type.
func field[T any](object reflect.Value, name string) *T {
	f := object.Elem().FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Interface().(*T)
}
