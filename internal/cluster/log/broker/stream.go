package broker

import (
	"reflect"
	"sync"
	"unsafe"

	"github.com/nats-io/nats-server/v2/server"
)

// JetStream's clients cannot choose the replica that they read from, nor hear when it grows. These
// links reach the one in this process. A name that a new version drops fails the build.

//go:linkname lookupStream github.com/nats-io/nats-server/v2/server.(*Account).lookupStream
func lookupStream(*server.Account, string) (unsafe.Pointer, error)

//go:linkname storeOf github.com/nats-io/nats-server/v2/server.(*stream).Store
func storeOf(stream unsafe.Pointer) server.StreamStore

//go:linkname groupOf github.com/nats-io/nats-server/v2/server.(*stream).raftNode
func groupOf(stream unsafe.Pointer) server.RaftNode

//go:linkname jetStreamOf github.com/nats-io/nats-server/v2/server.(*Server).getJetStream
func jetStreamOf(*server.Server) unsafe.Pointer

//go:linkname assignmentOf github.com/nats-io/nats-server/v2/server.(*jetStream).streamAssignment
func assignmentOf(jetStream unsafe.Pointer, account, stream string) unsafe.Pointer

//go:linkname metadataGroupOf github.com/nats-io/nats-server/v2/server.(*jetStream).getMetaGroup
func metadataGroupOf(jetStream unsafe.Pointer) server.RaftNode

// ID is what a Raft group calls a node.
//
//go:linkname ID github.com/nats-io/nats-server/v2/server.getHash
func ID(name string) string

// Group is this node's member of a Raft group.
type Group = server.RaftNode

// Metadata returns the group that decides where streams live, or nil if the broker runs alone.
func (b *Broker) Metadata() Group {
	if jetStream := jetStreamOf(b.server); jetStream != nil {
		return metadataGroupOf(jetStream)
	}
	return nil
}

// Assigned reports whether a stream exists on any node, by the metadata that this one has applied. It is false
// once JetStream has stopped. JetStream's own list of streams could come from a leader that has been replaced.
func (b *Broker) Assigned(stream string) bool {
	jetStream := jetStreamOf(b.server)
	if jetStream == nil {
		return false
	}
	lock := field[sync.RWMutex](reflect.NewAt(jetStreamType, jetStream), "mu")
	lock.RLock()
	defer lock.RUnlock()
	return assignmentOf(jetStream, server.DEFAULT_GLOBAL_ACCOUNT, stream) != nil
}

var jetStreamType = func() reflect.Type {
	pointer, _ := reflect.TypeFor[server.Server]().FieldByName("js") // an atomic.Pointer
	load, _ := reflect.PointerTo(pointer.Type).MethodByName("Load")
	return load.Type.Out(0).Elem()
}()

// Storing reports whether JetStream still runs. It stops itself when the disk is full.
func (b *Broker) Storing() bool { return b.server.JetStreamEnabled() }

// Stream is this node's replica of a stream. It holds committed messages only. Two are equal
// unless JetStream has dropped the replica and begun another.
type Stream struct {
	stream unsafe.Pointer
	store  server.StreamStore
}

// Stream finds this node's replica of a stream.
func (b *Broker) Stream(name string) (Stream, bool) {
	stream, err := lookupStream(b.server.GlobalAccount(), name)
	if err != nil || stream == nil {
		return Stream{}, false
	}
	store := storeOf(stream)
	return Stream{stream, store}, store != nil
}

// Group returns the stream's Raft group, or nil if the stream has one replica.
func (s Stream) Group() Group { return groupOf(s.stream) }

// OnChange has changed called after each message is stored; it must not block. It takes the place
// of JetStream's own callback, which serves consumers and quotas: we have neither.
func (s Stream) OnChange(changed func()) {
	s.store.RegisterStorageUpdates(func(int64, int64, uint64, string) { changed() })
}

// Span returns the first and last sequences kept, and how many messages there really are.
func (s Stream) Span() (first, last, count uint64) {
	var state server.StreamState
	s.store.FastState(&state)
	return max(state.FirstSeq, 1), state.LastSeq, state.Msgs
}

// Buffer holds one message at a time.
type Buffer = server.StoreMsg

var bodyField, _ = reflect.TypeFor[Buffer]().FieldByName("msg")

// Load returns the body of a message, valid until the buffer is used again.
func (s Stream) Load(sequence uint64, buffer *Buffer) ([]byte, error) {
	message, err := s.store.LoadMsg(sequence, buffer)
	if err != nil {
		return nil, err
	}
	return reflect.ValueOf(message).Elem().FieldByIndex(bodyField.Index).Bytes(), nil
}
