package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"

	"coastpic/internal/cluster/archive/columnar"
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
	return a.shelf.PutUnsealed(func(to io.Writer) error {
		sum := crc32.NewIEEE()
		if err := shown.Write(io.MultiWriter(to, sum), pictures, func() {}); err != nil {
			return err
		}
		_, err := to.Write(append(sum.Sum(nil), summedMark...))
		return err
	})
}

// The UnsealedFile is Parquet, its CRC, and summedMark. Earlier programs wrote only the first, which ends in a mark of its own.
const summedMark = "/crc"

func readUnsealed(content []byte) (pictures []*shown.Picture, err error) {
	defer func() { // the library trusts its input
		if why := recover(); why != nil {
			pictures, err = nil, fmt.Errorf("they are damaged: %v", why)
		}
	}()
	if summed, is := bytes.CutSuffix(content, []byte(summedMark)); is {
		content = summed[:max(len(summed)-crc32.Size, 0)]
		if !bytes.Equal(summed[len(content):], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content))) {
			return nil, errors.New("they fail their checksum")
		}
	} else if err := columnar.CheckFooter(content); err != nil {
		return nil, err
	}
	return shown.Read(bytes.NewReader(content), int64(len(content)), func() {})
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
	pictures, err := readUnsealed(content)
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
