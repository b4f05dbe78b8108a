package log

// Cluster returns the id of the cluster whose logs this node keeps or hears of, once it knows. Sequences and epochs
// mean nothing under another id. It is empty in a cluster that was founded before there were ids.
func (l *Log) Cluster() (id string, known bool) {
	d := l.peers.directory()
	return d.Cluster, d.begun()
}
