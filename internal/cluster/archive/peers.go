package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/archive/shelf"
)

const (
	// Only so much of a file crosses the bus at a time, so that live pictures never wait long behind it.
	chunkBytes, chunksAhead = 512 << 10, 12

	// A frozen peer costs a search this long, and a transfer or a count of holders the longer time.
	searchTimeout = 500 * time.Millisecond
	workTimeout   = 5 * time.Second

	concurrentAnswers = 64
)

// The questions that a peer answers, always from its own disk alone.
const (
	askAtOrBefore = "at_or_before" // its newest stretch that starts by Ms
	askAtOrAfter  = "at_or_after"  // its oldest stretch that starts at Ms or later
	askHolds      = "holds"        // whether it has the stretch at Ms whole, and ending at Sequence
	askCount      = "count"        // how many stretches it has that start from FromMs to Ms
	askExpired    = "expired"      // the time before which it would let history go, if it is a replica
	askToSave     = "save"         // that it write its UnsealedFile
	askBookmark   = "bookmark"     // the first line of its BookmarkFile
	askChunk      = "chunk"        // a part of a file of the stretch at Ms
)

var sharedFiles = []shelf.File{shelf.TableFile, shelf.TracksFile, shelf.SealFile, shelf.LedgerFile, shelf.UnsealedFile, shelf.BookmarkFile}

type request struct {
	Ask      string     `json:"ask"`
	Sector   string     `json:"sector"`
	Ms       int64      `json:"ms"`
	FromMs   int64      `json:"from_ms,omitempty"`
	Sequence uint64     `json:"sequence,omitempty"`
	File     shelf.File `json:"file,omitempty"`
	Offset   int64      `json:"offset,omitempty"`
}

// errUnanswered says nothing about what a peer has: it may be down, or only slow.
var errUnanswered = errors.New("did not answer")

var errNoCopy = errors.New("no peer gave a whole copy")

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
	index, known := h.Layout().SectorIndex(r.Sector)
	if !known {
		return nil, fmt.Errorf("no sector %q in this node's coast", r.Sector)
	}
	switch a := h.archives()[index]; {
	case r.Ask == askAtOrBefore:
		return json.Marshal(firstOf(a.shelf.BackFrom(r.Ms)))
	case r.Ask == askAtOrAfter:
		return json.Marshal(firstOf(a.shelf.From(r.Ms)))
	case r.Ask == askCount:
		return json.Marshal(a.count(r.FromMs, r.Ms))
	case r.Ask == askExpired:
		return json.Marshal(a.expiry.voteMs.Load())
	case r.Ask == askToSave:
		return nil, a.saveUnsealed()
	case r.Ask == askBookmark:
		return a.shelf.PeekBookmark()
	case r.Ask == askHolds:
		return nil, a.holds(r.Ms, r.Sequence)
	case r.Ask == askChunk && slices.Contains(sharedFiles, r.File):
		return readChunk(a.shelf.Path(r.Ms, r.File), r.Offset)
	}
	return nil, fmt.Errorf("unknown question %q", r.Ask)
}

func readChunk(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, chunkBytes)
	n, err := file.ReadAt(chunk, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return chunk[:n], err
}

func (a *Archive) ask(ctx context.Context, node string, r request, timeout time.Duration) ([]byte, error) {
	r.Sector = a.id
	question, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := a.config.Bus.RequestWithContext(ctx, subjectOf(node), question)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", node, errUnanswered, err)
	}
	if refusal := reply.Header.Get(refusalHeader); refusal != "" {
		return nil, fmt.Errorf("%s: %s", node, refusal)
	}
	return reply.Data, nil
}

// askAll returns the answers of those nodes that gave one.
func (a *Archive) askAll(ctx context.Context, nodes []string, r request, timeout time.Duration) map[string][]byte {
	answers := map[string][]byte{}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			if answer, err := a.ask(ctx, node, r, timeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

func (a *Archive) askForStarts(ctx context.Context, r request) (starts []int64) {
	for _, answer := range a.askAll(ctx, a.config.Peers(), r, searchTimeout) {
		var found []int64
		if json.Unmarshal(answer, &found) == nil {
			starts = append(starts, found...)
		}
	}
	return starts
}

// allLack reports whether every peer answers a search, and finds nothing.
func (a *Archive) allLack(ctx context.Context, search request) bool {
	peers := a.config.Peers()
	answers := a.askAll(ctx, peers, search, searchTimeout)
	return !slices.ContainsFunc(peers, func(peer string) bool { return string(answers[peer]) != "null" })
}

// holders parts the peers into those that say promptly that they have a stretch, and the others.
func (a *Archive) holders(ctx context.Context, startMs int64) (prompt, others []string) {
	answers := a.askAll(ctx, a.config.Peers(), request{Ask: askAtOrBefore, Ms: startMs}, searchTimeout)
	for _, node := range a.config.Peers() {
		if string(answers[node]) == fmt.Sprintf("[%d]", startMs) {
			prompt = append(prompt, node)
		} else {
			others = append(others, node)
		}
	}
	return prompt, others
}

// fetch replaces a stretch with a peer's copy, trying first the peers that are sure to have one.
func (a *Archive) fetch(ctx context.Context, startMs int64) error {
	if err := a.checkRoom(); err != nil {
		return err
	}
	prompt, others := a.holders(ctx, startMs)
	problems := []error{errNoCopy}
	for _, node := range append(prompt, others...) {
		err := a.shelf.Import(a.authorOf(startMs), startMs, func(file shelf.File, to io.Writer) error {
			return a.download(ctx, node, request{Ask: askChunk, Ms: startMs, File: file}, to)
		})
		if err == nil {
			return nil
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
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
