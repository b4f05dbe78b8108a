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
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/api"
)

const (
	jsonType   = "application/json"
	binaryType = "application/x-protobuf"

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
	// read a packed scan's head (journal/bugs/P-2-repeats.md). Turn it on for a thin link, as the site agent does.
	Compress bool
	// Patience is how long a node may be silent before the next is tried. A dead machine sends no
	// reset, so only this finds it out. The default, 1.5 s, is just over the time between pictures.
	// While answers are slow the client waits up to eight times as long for them to begin.
	// Time on a long or thin link is not held against a node, so such a link needs no other value.
	Patience time.Duration
	// OnFailure, if set, hears of each failed attempt, on the goroutine that made it.
	OnFailure func(error)
	// OnRetry, if set, hears of each answer that asked for a scan again. Some of its reports may have had other verdicts.
	OnRetry func(*api.Scan, *api.Acknowledgement)
	// OnUnanswered, if set, hears of each attempt to post a scan that got no verdicts at all.
	OnUnanswered func(*api.Scan)
}

// Client is one site's or one console's connection. It may be used by many goroutines.
type Client struct {
	config    Config
	http      *http.Client
	transport *http.Transport // of http
	spare     *http.Transport // never used itself: a copy of it makes a new connection
	paths     []*path
	window    *window
	current   atomic.Int64 // the node in use, modulo their number
	step      int64        // to the next
	// wait is how long an answer may take to begin. Were it fixed, a cluster that fell that far behind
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
	transport.DialContext, transport.TLSHandshakeTimeout = dialLines(transport.DialContext), longestSilence
	c := &Client{
		config: config, http: &http.Client{Transport: transport}, transport: transport, spare: transport.Clone(),
		window: newWindow(), repeating: make(chan struct{}, 1),
	}
	for i := range config.URLs {
		c.paths = append(c.paths, &path{node: c.node(int64(i))}, &path{node: c.node(int64(i)), fresh: true})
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
	transport.MaxIdleConnsPerHost, transport.WriteBufferSize, transport.ReadBufferSize = 16, 32<<10, 32<<10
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
func (c *Client) Close() { c.http.CloseIdleConnections() }

// expect sets the wait for the next answers from how long the last took, or went unanswered.
func (c *Client) expect(took time.Duration) {
	c.wait.Store(int64(min(max(2*took, c.config.Patience), 8*c.config.Patience)))
}

// request is one exchange with one node. It is a POST if it has a body.
type request struct {
	node, path string
	form       string // the media type of the body, and of the answer wanted
	body       []byte
	packed     bool // with zstd
	alone      bool // on a connection of its own, so that it waits behind no other
	lastID     string
	patience   time.Duration // if not the client's
	overdue    *overdue      // of a stream
	connected  func()        // if set, is called when it has a connection
}

// send makes a request and, unless the status is an error, hands its answer to read.
func (c *Client) send(ctx context.Context, r request, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p := &pulse{client: c, node: r.node, ctx: ctx, giveUp: cancel}
	defer p.checkLine(time.Now())
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	out, err := http.NewRequestWithContext(p.trace(r), method, r.node+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	out.Header = c.header(r)
	via := c.http
	if r.alone {
		via, out.Close = &http.Client{Transport: c.spare.Clone()}, true
		defer via.CloseIdleConnections()
	}
	answer, err := c.begin(via, out, r, p)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	patience := cmp.Or(r.patience, c.config.Patience)
	if r.body != nil {
		patience = time.Duration(c.wait.Load())
	}
	alarm := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer alarm.Stop()
	body := &watchedReader{answer.Body, alarm, patience, p}
	if answer.StatusCode != http.StatusOK {
		const mostBytes = 16 << 20
		text, err := io.ReadAll(io.LimitReader(body, mostBytes))
		if err != nil || len(text) == mostBytes {
			text = nil // the status is still the answer, but half a list of refusals would make the rest look saved
		}
		return &StatusError{Status: answer.StatusCode, Body: text}
	}
	return read(body)
}

// begin waits for an answer to begin. The wait stands still while the pulse is taken, since that time is the link's.
func (c *Client) begin(via *http.Client, out *http.Request, r request, p *pulse) (*http.Response, error) {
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
		select {
		case <-time.After(wait - overdueAfter):
			p.giveUp(errSilent)
		case <-begun:
		}
	}).Stop()
	answer, err := via.Do(out)
	if p.signs.Add(1); r.overdue != nil {
		r.overdue.pulse.Store(p)
	}
	took := time.Since(start)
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
	if r.body != nil {
		header.Set("Content-Type", r.form)
	}
	if r.packed {
		header.Set("Content-Encoding", "zstd")
	}
	if r.lastID != "" {
		header.Set("Last-Event-ID", r.lastID)
	}
	return header
}

// watchedReader sounds an alarm if one read takes too long. The caller's own time is not held against the node.
type watchedReader struct {
	io.Reader
	alarm    *time.Timer
	patience time.Duration
	pulse    *pulse
}

func (w *watchedReader) Read(b []byte) (int, error) {
	w.alarm.Reset(w.patience)
	defer w.alarm.Stop()
	w.pulse.signs.Add(1)
	defer w.pulse.signs.Add(1)
	return w.Reader.Read(b)
}
