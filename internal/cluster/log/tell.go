package log

import (
	"slices"

	"github.com/nats-io/nats.go"
)

// A node whose bus is cut can still log scans, and one whose log port is cut can still show pictures. Either must hear of
// a revocation, so word of the directory takes whichever way is open.

const tellSubject, senderHeader = "log.tell.", "Sender"

// Tell sends a message to a node, which may be this one. It may be lost, or arrive twice.
func (l *Log) Tell(node string, message []byte) {
	_ = l.bus.Conn.PublishMsg(&nats.Msg{Subject: tellSubject + node, Header: nats.Header{senderHeader: {l.config.Name}}, Data: message})
	if b := l.peers.last(node); node != l.config.Name && (!b.fresh() || slices.Contains(b.Unheard, l.config.Name)) {
		l.mesh.Send(node, bytesFrame(tellKind, "", message))
	}
}

// Listen has a function hear all that this node is told. It must not block, or keep the message. The sender's name is not proven.
func (l *Log) Listen(hear func(from string, message []byte)) error {
	l.listener.Store(&hear)
	_, err := l.bus.Conn.Subscribe(tellSubject+l.config.Name, func(m *nats.Msg) {
		if from := m.Header.Get(senderHeader); !l.peers.foreign(from) {
			hear(from, m.Data)
		}
	})
	return err
}
