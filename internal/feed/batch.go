package feed

import "slices"

// batch is one second of a stream. Each says anew where every track is, so a reader may skip some. But a track's end is
// said once, so the later batches keep it for those who did.
type batch struct {
	bytes []byte
	turn  int   // counts the batches of its stream, from 1
	ends  []end // in order of turn
}

// end is what a batch said to end a numbered track.
type end struct {
	number, turn int
	bytes        []byte
}

// after returns what to send to a reader whose last batch was of some turn, or of 0 if it has had none.
func (b batch) after(turn int) []byte {
	var missed []byte
	for _, e := range b.ends {
		if turn != 0 && turn < e.turn && e.turn < b.turn {
			missed = append(missed, e.bytes...)
		}
	}
	if missed == nil {
		return b.bytes
	}
	return append(missed, b.bytes...)
}

// next begins the following batch. It keeps the end of each number that has no news.
func (b batch) next(news []numbered) batch {
	hasNews := make(map[int]bool, len(news))
	for _, t := range news {
		hasNews[t.number] = true
	}
	return batch{turn: b.turn + 1, ends: slices.DeleteFunc(slices.Clone(b.ends), func(e end) bool { return hasNews[e.number] })}
}
