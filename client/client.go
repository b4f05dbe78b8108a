// Package client talks to a coastpic cluster, as a site or as a console. Any node answers any
// request, so whatever fails on one node is tried on the next, until its context ends.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
)

const (
	jsonType   = "application/json"
	binaryType = "application/x-protobuf"

	mostSpare       = 32 // idle connections to one node
	defaultPatience = 1500 * time.Millisecond
)

var (
	errSilent = errors.New("the node was silent for too long")
	errNoRoom = errors.New("the link is full of newer scans")
)

// Config says where a cluster is and how to speak to it.
type Config struct {
	URLs   []string // of the nodes
	First  int      // the node to start with, modulo their number; vary it to spread clients out
	Token  string   // a site's or a console's
	CAFile string   // the cluster's certificate authority, in PEM; empty for the system's
	// JSON makes the traffic readable, and gains no speed. It is off since it is dearer for the nodes (journal/speed-results.md). Turn it on to
	// debug, or to try the contract's form.
	JSON bool // send scans and fetch pictures as JSON, in place of Protocol Buffers
	// Compress packs scans with zstd; the saving was not measured. It is off since it takes processor time, and a busy node cannot
	// read a packed scan's head (journal/bugs/P-2-repeats.md). Turn it on for a thin link, as the site agent does, and see [Client.Fit].
	Compress bool
	// Patience is how long a node may be silent before the next is tried. A dead machine sends no
	// reset, so only this finds it out. The default, 1.5 s, is just over the time between pictures.
	// While answers are slow the client waits up to eight times as long for them to begin.
	// Time on a long or thin link is not held against a node, so such a link needs no other value.
	Patience time.Duration
	// Dial, if set, makes the connections in place of the system, as through a tunnel.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// OnFailure, if set, hears of each failed attempt, on the goroutine that made it.
	OnFailure func(error)
	// OnRetry, if set, hears of each answer that asked for a scan again. Some of its reports may have had other verdicts.
	OnRetry func(*api.Scan, *api.Acknowledgement)
	// OnUnanswered, if set, hears of each attempt to post a scan that got no verdicts at all.
	OnUnanswered func(*api.Scan)
}

// Client is one site's or one console's connection. It may be used by many goroutines.
type Client struct {
	config   Config
	model    *http.Transport // never used itself: each pool is made of copies
	pool     atomic.Pointer[pool]
	adopting sync.Mutex // so that the pool in use is never retired
	link     link
	nodes    []*node
	window   *window
	callers  callers
	listers  listers
	turns    turns
	coasting coasting
	current  atomic.Int64 // the node in use, modulo their number
	step     int64        // to the next
	// wait is how long a node may take to begin an answer, beyond the round trip. Were it fixed, a cluster that fell that far behind
	// would see every request abandoned and sent again, and would never catch up.
	wait      atomic.Int64
	repeating chan struct{} // full while a refused scan is being sent again
}

// StatusError is a node's answer that a request failed.
type StatusError struct {
	Status int
	Body   []byte
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%d %s: %.300s", e.Status, http.StatusText(e.Status), cmp.Or(e.explanation(), fmt.Sprintf("%q", bytes.TrimSpace(e.Body))))
}

// explanation finds a node's words in an answer of either form, or returns "".
func (e *StatusError) explanation() string {
	var ack api.Acknowledgement
	if json.Unmarshal(e.Body, &ack) == nil || ack.UnmarshalBinary(e.Body) == nil {
		if ack.Error != "" {
			return ack.Error
		} else if i := slices.IndexFunc(ack.Refused, func(r api.Refusal) bool { return r.Verdict == api.Retry }); i >= 0 {
			return ack.Refused[i].Reason
		}
	}
	return ""
}

// New makes a client. It does not connect yet.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("the client has no nodes: give the URL of at least one")
	}
	for _, node := range config.URLs {
		// Or it would be tried for ever, like a node that is down.
		if u, err := url.Parse(node); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL: write it as https://HOST:PORT", node)
		}
	}
	config.Patience = cmp.Or(config.Patience, defaultPatience)
	transport, err := config.Transport()
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, model: transport, repeating: make(chan struct{}, 1)}
	transport.DialContext, transport.TLSHandshakeTimeout = dialLines(transport.DialContext, &c.link), longestSilence
	c.window = newWindow(&c.link)
	c.pool.Store(newPool(transport))
	for i, address := range config.URLs {
		c.nodes = append(c.nodes, &node{url: strings.TrimSuffix(address, "/"), number: int64(i)})
	}
	c.current.Store(int64(max(config.First, 0)))
	// Half go round the other way, or all of a failed node's clients would land on one other.
	if c.step = 1; config.First/len(config.URLs)%2 == 1 {
		c.step = int64(len(config.URLs) - 1)
	}
	c.expect(0)
	return c, nil
}

// Transport makes connections that trust the cluster's certificate authority, for requests of your own.
func (config Config) Transport() (*http.Transport, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.WriteBufferSize, transport.ReadBufferSize = mostSpare, 32<<10, 32<<10
	if config.Dial != nil {
		transport.DialContext = config.Dial
	}
	if config.CAFile != "" {
		pem, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("reading the certificate authority: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate in PEM form", config.CAFile)
		}
	}
	return transport, nil
}

// Close releases the connections that are not in use.
func (c *Client) Close() { c.pool.Load().closeIdle() }

// expect sets the wait for the next answers from how long the last took, or went unanswered.
func (c *Client) expect(took time.Duration) {
	c.wait.Store(int64(min(max(2*took, c.config.Patience), 8*c.config.Patience)))
}

// request is one exchange with one node. It is a POST if it has a body.
type request struct {
	node      *node
	path      string
	method    string // if it is neither GET nor POST
	key       string // the Idempotency-Key
	form      string // the media type of the body, and of the answer wanted
	body      []byte
	encoding  string // of the body, if it is packed
	apart     bool   // on a connection of its own, so that it waits behind no other
	reserved  bool   // and on one that is kept for calls
	urgent    bool   // it has a call for help
	lastID    string
	patience  time.Duration            // if not the client's
	overdue   *overdue                 // of a stream
	connected func()                   // if set, is called when it has a connection
	begun     func(http.Header, *line) // if set, is called when a good answer begins
}

// send makes a request and, unless the status is an error, hands its answer to read.
func (c *Client) send(ctx context.Context, r request, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p := &pulse{client: c, node: r.node, ctx: ctx, giveUp: cancel, apart: r.body != nil && !r.urgent && c.link.goesApart()}
	defer p.checkLine(time.Now())
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	out, err := http.NewRequestWithContext(p.trace(r), cmp.Or(r.method, method), r.node.url+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	out.Header = c.header(r)
	answer, err := c.begin(out, r, p)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	patience := cmp.Or(r.patience, c.config.Patience)
	if r.body != nil {
		patience = time.Duration(c.wait.Load())
	}
	body := p.watch(answer.Body, patience)
	defer body.alarm.Stop()
	if answer.StatusCode != http.StatusOK {
		const mostBytes = 16 << 20
		text, err := io.ReadAll(io.LimitReader(body, mostBytes))
		if err != nil || len(text) == mostBytes {
			text = nil // the status is still the answer, but half a list of refusals would make the rest look saved
		}
		return &StatusError{Status: answer.StatusCode, Body: text}
	}
	if r.node.noteWork(); r.begun != nil {
		r.begun(answer.Header, p.line.Load())
	}
	return read(body)
}

// begin waits for an answer to begin. The wait stands still while the pulse is taken, since that time is the link's.
func (c *Client) begin(out *http.Request, r request, p *pulse) (*http.Response, error) {
	start, wait := time.Now(), cmp.Or(r.patience, time.Duration(c.wait.Load()))
	overdueAfter := wait / 5
	if r.body != nil && wait > c.config.Patience {
		overdueAfter += wait / 2 // what the last answer took
	}
	begun := make(chan struct{})
	defer close(begun)
	defer time.AfterFunc(overdueAfter, func() {
		if r.patience == 0 {
			p.takeWithin(wait)
		}
		left := wait - overdueAfter
		if r.apart && r.patience == 0 { // so the probe did not have to follow it
			left += 2 * c.link.roundTrip()
		}
		select {
		case <-time.After(left):
			p.abandon()
		case <-begun:
		}
	}).Stop()
	if r.patience == 0 {
		defer r.node.whenDead(p.abandon)()
	}
	answer, err := c.pool.Load().client(r.apart, r.reserved).Do(out)
	if p.signs.Add(1); r.overdue != nil {
		r.overdue.pulse.Store(p)
	}
	if connectedAt := p.connectedAt.Load(); err == nil && connectedAt != nil {
		c.link.noteAnswer(time.Since(*connectedAt))
	}
	took := time.Since(start) - c.link.roundTrip()
	if err != nil && errors.Is(context.Cause(p.ctx), errSilent) {
		err, took = errSilent, min(took, wait) // HTTP/2 says only that the request was cancelled
	}
	if r.patience == 0 && (err == nil || errors.Is(err, errSilent)) {
		c.expect(took)
	}
	return answer, err
}

func (c *Client) header(r request) http.Header {
	header := http.Header{"Authorization": {"Bearer " + c.config.Token}}
	if r.form != "" {
		header.Set("Accept", r.form)
	}
	if r.overdue != nil {
		header.Set("Accept", cmp.Or(r.form, "*/*")+", "+api.LateNoticeType)
	}
	if r.body != nil {
		header.Set("Content-Type", r.form)
	}
	if r.encoding != "" {
		header.Set("Content-Encoding", r.encoding)
	}
	if r.key != "" {
		header.Set("Idempotency-Key", r.key)
	}
	if r.lastID != "" {
		header.Set("Last-Event-ID", r.lastID)
	}
	return header
}
