package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
)

// The stretch in which the rules change is closed by a program that cannot compute its first pictures. Only the old
// programs had them, in memory. So a program saves its unsealed tracks when it stops and when a peer asks, and a writer
// that meets records under other rules gathers what every node has saved.

// saveUnsealed writes the UnsealedFile. It keeps what the file had, unless that is sealed by now.
func (a *Archive) saveUnsealed() error {
	a.rescuing.Lock()
	defer a.rescuing.Unlock()
	a.takeOwnUnsealed()
	pictures, _ := a.recent.list()
	if len(pictures) == 0 {
		return nil
	}
	return a.shelf.PutUnsealed(func(to io.Writer) error { return shown.Write(to, pictures, func() {}) })
}

// rescue adds to the recent pictures those that any node has saved.
func (a *Archive) rescue(ctx context.Context) {
	a.takeOwnUnsealed()
	for node := range a.askAll(ctx, a.config.Peers(), request{Ask: askToSave}, workTimeout) {
		var content bytes.Buffer
		if a.download(ctx, node, request{Ask: askChunk, File: shelf.UnsealedFile}, &content) == nil { // it may have none
			a.takeUnsealed(node, content.Bytes())
		}
	}
}

func (a *Archive) takeOwnUnsealed() {
	if content, err := os.ReadFile(a.shelf.Path(0, shelf.UnsealedFile)); !errors.Is(err, fs.ErrNotExist) {
		a.takeUnsealed(a.config.Node, content)
	}
}

func (a *Archive) takeUnsealed(node string, content []byte) {
	pictures, err := shown.Read(bytes.NewReader(content), int64(len(content)), func() {})
	if err != nil {
		a.logger.Warn("could not read the tracks that a node saved before it sealed them", "of", node, "error", err)
		return
	}
	for _, p := range pictures {
		if a.recent.find(p.Moment) == nil {
			a.recent.put(p)
		}
	}
}
