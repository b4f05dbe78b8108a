package logbook

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// An answer goes out though its entry still waits for a majority. So a node keeps such entries on its own disk, and its next process logs them.

const (
	waitingFile = "logbook-waiting.jsonl"
	// saveEvery is how often they are saved, and how long each has then waited at least. So that is done before its answer goes out.
	saveEvery = answerWaits / 4
)

// takeUp queues what an earlier process has left. Some may be in the log already, where their ids show them for repeats.
func (b *Book) takeUp() {
	c, err := readContent(b.path)
	if err != nil || len(c.damaged) > 0 {
		b.logger.Error("entries of the logbook that were waiting are lost", "file", b.path, "damaged", len(c.damaged), "error", err)
	}
	b.waiting, b.saved = make(chan draft, max(maxWaiting, len(c.sound))), slices.Concat(c.sound, c.damaged)
	for _, text := range c.sound {
		if d := (draft{text: text, durable: make(chan struct{})}); json.Unmarshal([]byte(text), &d.line) == nil {
			b.queue(d)
		}
	}
}

// save replaces the file with the entries that have waited for some time.
func (b *Book) save(waited time.Duration) (err error) {
	var lines []string
	b.mu.Lock()
	for _, d := range b.unlogged {
		if time.Since(d.madeAt) >= waited {
			lines = append(lines, d.text)
		}
	}
	b.mu.Unlock()
	switch slices.Sort(lines); {
	case slices.Equal(lines, b.saved):
	case len(lines) > 0:
		err = wholefile.Write(b.path, textOf(lines))
	default:
		if err = disk.Remove(b.path); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err == nil {
		b.saved = lines
	}
	return err
}

// saveAll is for a node that stops. It includes what has only been counted.
func (b *Book) saveAll() error {
	b.mu.Lock()
	for _, r := range b.sources {
		if r.beyond.Count > 0 {
			d := r.take()
			b.unlogged[d.ID] = d
		}
	}
	b.mu.Unlock()
	return b.save(0)
}
