package site

import (
	"bytes"
	"io"
	"regexp"
	"sync"
	"time"
)

// A sentence is whole at its checksum, but its time may follow that. No sentence waits long for its ending, since a DSC radio may
// not send another for hours. If an ending was due, the feed may only have stalled, so the sentence goes on as one of unknown age.
const (
	trailerWithin, endingWithin = 400 * time.Millisecond, 2 * time.Second
	// cutShort takes the place of the time that may be missing.
	cutShort = ",cut short"
)

// endOfSentence is a checksum, any trailer, and anything after that which is too little for a joint.
var endOfSentence = regexp.MustCompile(`[$!][^$!\\*\r\n]+\*[[:xdigit:]]{2}[^$!\\\r\n]*([$!\\][^,*\r\n]*)?$`)

// tail is the last frame of a stream, while it has not ended.
type tail struct {
	text      []byte
	endingDue bool // the sentence before it had a line ending
}

func (t *tail) add(piece []byte) {
	for t.text = append(t.text, piece...); ; {
		advance, frame, _ := scanLines(t.text, false) // it never fails
		if bytes.IndexByte(frame, '*') > 0 && bytes.ContainsAny(frame, "$!") {
			t.endingDue = bytes.ContainsAny(t.text[advance-1:advance], lineEndings)
		}
		if t.text = t.text[advance:]; frame == nil {
			return
		}
	}
}

// ending is what ends the tail once its stream has been quiet for a while.
func (t *tail) ending() (text string, after time.Duration) {
	if t.endingDue {
		return cutShort + "\n", endingWithin
	}
	return "\n", trailerWithin
}

// endingLines ends each whole sentence that its stream does not.
func endingLines(source io.Reader) io.ReadCloser {
	lines, to := io.Pipe()
	go func() {
		var last tail
		for piece := make([]byte, mostFrameBytes); ; {
			came := make(chan struct{})
			var ending sync.WaitGroup
			if end := endOfSentence.FindSubmatch(last.text); end != nil {
				text, after := last.ending()
				text += string(end[1]) // it may begin the next line
				ending.Go(func() {
					select {
					case <-came:
					case <-time.After(after):
						_, _ = io.WriteString(to, text) // if the reader has gone, the next write says so
					}
				})
			}
			n, readErr := source.Read(piece)
			close(came)
			ending.Wait()
			if _, err := to.Write(piece[:n]); err != nil || readErr != nil {
				to.CloseWithError(readErr)
				return
			}
			last.add(piece[:n])
		}
	}()
	return lines
}
