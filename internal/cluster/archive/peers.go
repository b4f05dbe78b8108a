package archive

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// A node answers one question about history, always from its own disk or memory: Get, for a part of a file.

const (
	// Only so much of a file crosses the bus at a time, so that live pictures never wait long behind it.
	chunkBytes, mostChunksAhead = 512 << 10, 12
	// A frozen peer costs a transfer this long.
	workTimeout = 5 * time.Second

	concurrentAnswers = 64
)

// searchTimeout is what a frozen peer costs a search.
var searchTimeout = 500 * time.Millisecond

// These files are made when they are asked for, in gob. Each is all head.
const (
	listingFile  shelf.File = "listing" // a listing up to StartMs
	holdingFile  shelf.File = "holding"
	readBackFile shelf.File = "read-back" // the entry of the stretch of StartMs, once its checksums have held
	finalFile    shelf.File = "final"     // the node's own digest of the final of StartMs, under the rules in Hash
	keptForFile  shelf.File = "kept-for"  // its retention in milliseconds, with the margin
)

var sharedFiles = []shelf.File{shelf.TableFile, shelf.TracksFile, shelf.SealFile, shelf.LedgerFile, shelf.BookmarkFile, shelf.IndexFile}

// headLines says what describes a file. The head of any other is empty.
var headLines = map[shelf.File]int{shelf.SealFile: 2, shelf.BookmarkFile: 1}

type request struct {
	Key
	Cluster string `json:"cluster,omitempty"`
	Head    bool   `json:"head,omitempty"` // or else a chunk
	Offset  int64  `json:"offset,omitempty"`
}

var errSilent = errors.New("did not answer")

// refusalHeader marks an answer that is an error's text.
const refusalHeader = "Refusal"

func subjectOf(node string) string { return "archive." + node }

func (h *History) answerPeers() (*nats.Subscription, error) {
	answering := make(chan struct{}, concurrentAnswers)
	return h.config.Bus.Subscribe(subjectOf(h.config.Node), func(question *nats.Msg) {
		answering <- struct{}{}
		go func() {
			defer func() { <-answering }()
			reply := nats.NewMsg(question.Reply)
			var err error
			if reply.Data, err = h.answer(question.Data); err != nil {
				reply.Header.Set(refusalHeader, err.Error())
			}
			_ = question.RespondMsg(reply) // the peer gives up by itself
		}()
	})
}

func (h *History) answer(question []byte) ([]byte, error) {
	var r request
	if err := json.Unmarshal(question, &r); err != nil {
		return nil, err
	}
	if r.File == keptForFile { // which is not on its disk, and is needed while that is too full to open
		return encodeAnswer(h.keptForMs())
	}
	if cluster, known := h.config.Cluster(); !known || cluster != r.Cluster {
		return nil, errors.New("its disk is not known to be of this cluster")
	}
	index, known := h.Layout().SectorIndex(r.Sector)
	if !known {
		return nil, fmt.Errorf("no sector %q in this node's coast", r.Sector)
	}
	if slices.Contains(sharedFiles, r.File) {
		return h.Sector(index).readShared(r)
	}
	content, err := h.Sector(index).describe(r.Key)
	if err != nil {
		return nil, err
	}
	return encodeAnswer(content)
}

func encodeAnswer(content any) ([]byte, error) {
	var file bytes.Buffer
	err := gob.NewEncoder(&file).Encode(content)
	return file.Bytes(), err
}

func (a *Archive) describe(key Key) (any, error) {
	switch {
	case key.File == listingFile:
		return a.ownListing(key.StartMs)
	case key.File == holdingFile:
		return a.holding(), nil
	case key.File == readBackFile:
		return a.readBack(key.StartMs)
	case key.File == finalFile && key.Hash == a.rules:
		return a.finals.at(key.StartMs), nil
	case key.File == finalFile:
		return "", nil
	}
	return nil, noSuchFile(key.File)
}

func noSuchFile(name shelf.File) error { return fmt.Errorf("no file is called %q", name) }

func (a *Archive) readShared(r request) ([]byte, error) {
	path := a.shelf.Path(r.StartMs, r.File)
	if hash, _ := hex.DecodeString(r.Hash); r.File == shelf.IndexFile && len(hash) == len(catalogue.Hash{}) {
		path = a.shelf.IndexPath(r.StartMs, catalogue.Hash(hash))
	}
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoBlob
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if r.Head {
		return shelf.FirstLines(file, headLines[r.File])
	}
	chunk := make([]byte, chunkBytes)
	n, err := file.ReadAt(chunk, r.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return chunk[:n], err
}

// peer is another node, or this one, as a source.
type peer struct {
	*History
	node string
}

func (p peer) ask(ctx context.Context, r request, timeout time.Duration) ([]byte, error) {
	r.Cluster, _ = p.config.Cluster() // if it is unknown, so that this is wrong, the peer refuses
	question, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := p.config.Bus.RequestWithContext(ctx, subjectOf(p.node), question)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", p.node, errSilent, err)
	}
	switch refusal := reply.Header.Get(refusalHeader); refusal {
	case "":
		return reply.Data, nil
	case ErrNoBlob.Error():
		return nil, fmt.Errorf("%s: %w", p.node, ErrNoBlob)
	default:
		return nil, fmt.Errorf("%s: %s", p.node, refusal)
	}
}

// Get asks for more chunks at a time while that hides the round trip, and for fewer once they only queue on a thin link.
func (p peer) Get(ctx context.Context, key Key, offset int64, to io.Writer) error {
	const queueing = 100 * time.Millisecond
	type answer struct {
		chunk []byte
		took  time.Duration
		err   error
	}
	var awaited []chan answer
	for ahead, quickest := 1, workTimeout; ; {
		for ; len(awaited) < ahead; offset += chunkBytes {
			next, question := make(chan answer, 1), request{Key: key, Offset: offset}
			awaited = append(awaited, next)
			go func() {
				began := time.Now()
				chunk, err := p.ask(ctx, question, workTimeout)
				next <- answer{chunk, time.Since(began), err}
			}()
		}
		got := <-awaited[0]
		if awaited = awaited[1:]; got.err != nil {
			return got.err
		}
		if _, err := to.Write(got.chunk); err != nil || len(got.chunk) < chunkBytes {
			return err
		}
		if quickest = min(quickest, got.took); got.took < min(quickest+queueing, workTimeout/5) {
			ahead = min(ahead+1, mostChunksAhead)
		} else {
			ahead = max(ahead-1, 1)
		}
	}
}

// reply is the head of a source's file, or why there is none.
type reply struct {
	node   string
	source Blobs
	data   []byte
	err    error
}

func (r reply) decode(into any) error {
	if r.err != nil {
		return r.err
	}
	return gob.NewDecoder(bytes.NewReader(r.data)).Decode(into)
}

// replies asks some nodes at once for the head of a file, and yields one reply for each, as they come.
func (h *History) replies(ctx context.Context, nodes []string, key Key, timeout time.Duration) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var asking sync.WaitGroup
		defer asking.Wait()
		defer cancel()
		come := make(chan reply, len(nodes))
		for _, node := range nodes {
			asking.Go(func() {
				source := peer{h, node}
				data, err := source.ask(ctx, request{Key: key, Head: true}, timeout)
				come <- reply{node, source, data, err}
			})
		}
		for range nodes {
			if !yield(<-come) {
				return
			}
		}
	}
}
