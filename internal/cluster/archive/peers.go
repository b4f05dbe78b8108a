package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

const (
	// Only so much of a file crosses the bus at a time, so that live pictures never wait long behind it.
	chunkBytes, chunksAhead = 512 << 10, 12

	// A frozen peer costs a transfer or a count of holders this long.
	workTimeout = 5 * time.Second

	concurrentAnswers = 64
)

// searchTimeout is what a frozen peer costs a search.
var searchTimeout = 500 * time.Millisecond

// The questions that a peer answers, always from its own disk alone.
const (
	askAtOrBefore = "at_or_before" // its newest stretch that starts by Ms
	askAtOrAfter  = "at_or_after"  // its oldest stretch that starts at Ms or later
	askHolds      = "holds"        // whether it has the stretch at Ms whole, and as the asker has it
	askWhole      = "whole"        // whether its history is whole
	askBeginning  = "beginning"    // the time before which stretches have expired, or are on no node
	askFinal      = "final"        // its own digest of Final, which is the last of the stretch at Ms if that has closed
	askExpired    = "expired"      // the time before which it would let history go, if it is a replica
	askBookmark   = "bookmark"     // the first line of its BookmarkFile
	askChunk      = "chunk"        // a part of a file of the stretch at Ms
)

var sharedFiles = []shelf.File{shelf.TableFile, shelf.TracksFile, shelf.SealFile, shelf.LedgerFile, shelf.BookmarkFile}

type request struct {
	Ask      string     `json:"ask"`
	Sector   string     `json:"sector"`
	Ms       int64      `json:"ms"`
	Sequence uint64     `json:"sequence,omitempty"`
	File     shelf.File `json:"file,omitempty"`
	Offset   int64      `json:"offset,omitempty"`

	Cluster string        `json:"cluster,omitempty"`
	Bytes   int           `json:"bytes,omitempty"` // if less than a chunk will do
	Records string        `json:"records,omitempty"`
	Rules   string        `json:"rules,omitempty"`
	Final   *shelf.Digest `json:"final,omitempty"`
}

// errLacks is the only refusal that says anything about what a peer has.
var errLacks = errors.New("it has no such file")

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
	if cluster, known := h.config.Cluster(); !known || cluster != r.Cluster {
		return nil, errors.New("its disk is not known to be of this cluster")
	}
	index, known := h.Layout().SectorIndex(r.Sector)
	if !known {
		return nil, fmt.Errorf("no sector %q in this node's coast", r.Sector)
	}
	return h.Sector(index).answerFor(r)
}

func (a *Archive) answerFor(r request) ([]byte, error) {
	switch {
	case r.Ask == askAtOrBefore:
		return a.answerSearch(r.Ms, shelf.Backward)
	case r.Ask == askAtOrAfter:
		return a.answerSearch(r.Ms, shelf.Forward)
	case r.Ask == askWhole:
		return nil, a.whole()
	case r.Ask == askBeginning:
		beginsMs, _ := a.shelf.Beginning()
		return json.Marshal(beginsMs)
	case r.Ask == askExpired:
		return json.Marshal(a.expiry.voteMs.Load())
	case r.Ask == askFinal && r.Final != nil:
		return []byte(a.ownFinal(r)), nil
	case r.Ask == askBookmark:
		return a.shelf.PeekBookmark()
	case r.Ask == askHolds:
		return nil, a.holds(r)
	case r.Ask == askChunk && slices.Contains(sharedFiles, r.File):
		return readChunk(a.shelf.Path(r.Ms, r.File), r.Offset, min(max(cmp.Or(r.Bytes, chunkBytes), 0), chunkBytes))
	}
	return nil, fmt.Errorf("unknown question %q", r.Ask)
}

// answerSearch gives a list of one start, or of none.
func (a *Archive) answerSearch(ms int64, direction shelf.Direction) ([]byte, error) {
	startMs, err := a.shelf.Nearest(ms, direction)
	if startMs == 0 {
		return []byte("null"), err
	}
	return json.Marshal([]int64{startMs})
}

func readChunk(path string, offset int64, bytes int) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, bytes)
	n, err := file.ReadAt(chunk, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return chunk[:n], err
}

func (a *Archive) ask(ctx context.Context, node string, r request, timeout time.Duration) ([]byte, error) {
	r.Sector = a.id
	r.Cluster, _ = a.config.Cluster() // if it is unknown, so that this is wrong, the peer refuses
	question, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := a.config.Bus.RequestWithContext(ctx, subjectOf(node), question)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", node, errSilent, err)
	}
	switch refusal := reply.Header.Get(refusalHeader); {
	case strings.HasSuffix(refusal, syscall.ENOENT.Error()):
		return nil, fmt.Errorf("%s: %w", node, errLacks)
	case refusal != "":
		return nil, fmt.Errorf("%s: %s", node, refusal)
	}
	return reply.Data, nil
}

// reply is a node's answer, or why there is none.
type reply struct {
	node string
	data []byte
	err  error
}

// replies asks some nodes at once, and yields one reply for each, as they come.
func (a *Archive) replies(ctx context.Context, nodes []string, r request, timeout time.Duration) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var asking sync.WaitGroup
		defer asking.Wait()
		defer cancel()
		come := make(chan reply, len(nodes))
		for _, node := range nodes {
			asking.Go(func() {
				data, err := a.ask(ctx, node, r, timeout)
				come <- reply{node, data, err}
			})
		}
		for range nodes {
			if !yield(<-come) {
				return
			}
		}
	}
}

// askAll returns the answers of those nodes that gave one.
func (a *Archive) askAll(ctx context.Context, nodes []string, r request, timeout time.Duration) map[string][]byte {
	answers := map[string][]byte{}
	for reply := range a.replies(ctx, nodes, r, timeout) {
		if reply.err == nil {
			answers[reply.node] = reply.data
		}
	}
	return answers
}

// download asks for one chunk, since many files are no more, and then for several at a time, to hide the round trip.
func (a *Archive) download(ctx context.Context, node string, r request, to io.Writer) error {
	type answer struct {
		chunk []byte
		err   error
	}
	var awaited []chan answer
	for ahead := 1; ; ahead = chunksAhead {
		for ; len(awaited) < ahead; r.Offset += chunkBytes {
			next, question := make(chan answer, 1), r
			awaited = append(awaited, next)
			go func() {
				chunk, err := a.ask(ctx, node, question, workTimeout)
				next <- answer{chunk, err}
			}()
		}
		got := <-awaited[0]
		if awaited = awaited[1:]; got.err != nil {
			return got.err
		}
		if _, err := to.Write(got.chunk); err != nil || len(got.chunk) < chunkBytes {
			return err
		}
	}
}
