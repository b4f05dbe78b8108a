package site

import (
	"bytes"
	"io"
	"regexp"
	"sync"
	"time"
)

// endOfSentence is a checksum, and any trailer.
var endOfSentence = regexp.MustCompile(`[$!][^$!\\*\r\n]+\*[[:xdigit:]]{2}[^$!\\\r\n]*$`)

// endingLines ends a whole sentence that has no line ending, once its stream is quiet. A DSC radio may not send another for hours.
func endingLines(source io.Reader) io.ReadCloser {
	const trailerWithin = 400 * time.Millisecond
	lines, to := io.Pipe()
	go func() {
		var tail []byte
		endsLines := false // and so is only stalled, perhaps before a time
		for piece := make([]byte, mostFrameBytes); ; {
			came := make(chan struct{})
			var ending sync.WaitGroup
			if !endsLines && endOfSentence.Match(tail) {
				ending.Go(func() {
					select {
					case <-came:
					case <-time.After(trailerWithin):
						_, _ = io.WriteString(to, "\n") // if the reader has gone, the next write says so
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
			tail, endsLines = append(tail, piece[:n]...), endsLines || bytes.ContainsAny(piece[:n], lineEndings)
			tail = tail[max(bytes.LastIndexAny(tail, lineEndings)+1, len(tail)-longestLineBytes):]
		}
	}()
	return lines
}
