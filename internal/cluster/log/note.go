package log

import (
	"bytes"

	"coastpic/internal/cluster/log/consensus"
)

// Note returns a log's note, or nil. That is a little JSON which is agreed like a record, is never trimmed, and is known
// to every node, whether it holds the log or not.
func (l *Log) Note(log string) []byte {
	if roster := l.peers.roster(log); roster != nil {
		return roster.Note
	}
	return nil
}

// ReplaceNote asks once for a log's note to be replaced, if it is still the old one. Note shows the outcome.
func (l *Log) ReplaceNote(log string, old, note []byte) {
	l.amend(log, func(roster *consensus.Roster) {
		if bytes.Equal(roster.Note, old) {
			roster.Note = note
		}
	})
}
