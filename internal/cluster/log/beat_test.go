package log

import "testing"

// After a restart, JetStream opens a stream a moment before it starts the stream's group.
func TestAReplicaWithoutItsGroupClaimsNothing(t *testing.T) {
	config := Config{Name: "n1", Replicas: 3, Peers: []Peer{{Name: "n1", LogAddress: "a"}, {Name: "n2", LogAddress: "b"}, {Name: "n3", LogAddress: "c"}}}
	l := &Log{config: config, roster: newRoster(&config)}
	if view := l.viewOf(nil); view.Leads || len(view.Members) > 0 {
		t.Errorf("it tells the others %+v", view)
	}
}
