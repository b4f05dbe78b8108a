package log

// Note returns a log's note, or nil. That is a little JSON which is agreed like a record, is never trimmed, and is known
// to every node, whether it holds the log or not. Only the directory's is still written.
func (l *Log) Note(log string) []byte {
	if roster := l.peers.roster(log); roster != nil {
		return roster.Note
	}
	return nil
}
