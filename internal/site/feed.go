package site

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"coastpic/internal/sleep"
)

const (
	redialPause = time.Second
	sayWithin   = 10 * time.Second
	// The longest ASTERIX block, and the longest datagram.
	mostFrameBytes = 1 << 16
)

// A feed reads a live sensor and hands over each frame, until its context ends or it has no more.
type feed func(ctx context.Context, deliver func(frame []byte)) error

// openFeed fails at once on what waiting cannot mend, such as a port that is taken.
func (a *agent) openFeed() (feed, error) {
	scheme, address, isURL := strings.Cut(a.From, "://")
	switch {
	case a.isRecording():
		return a.readFile, nil
	case !isURL:
		return a.device, nil
	case scheme == "udp":
		return a.listen(address)
	case scheme == "tcp" || scheme == "tls":
		_, _, err := net.SplitHostPort(address)
		return func(ctx context.Context, deliver func([]byte)) error {
			return a.dial(ctx, scheme == "tls", address, deliver)
		}, err
	}
	return nil, errors.New("give tcp://HOST:PORT, tls://HOST:PORT, udp://[ADDRESS]:PORT, or a path")
}

// readFile reads a remote feed's, whose times are true ones.
func (a *agent) readFile(ctx context.Context, deliver func([]byte)) error {
	file, err := os.Open(a.From)
	if err != nil {
		return err
	}
	return a.readRecording(ctx, file, func(frame []byte, _ int64) { deliver(frame) })
}

// dial connects to a sensor, and again whenever it hangs up. Keep-alives find out one that vanishes.
func (a *agent) dial(ctx context.Context, secure bool, address string, deliver func([]byte)) error {
	const interval = 5 * time.Second
	dialer := net.Dialer{Timeout: interval, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval, Count: 3}}
	connect := dialer.DialContext
	if secure {
		connect = (&tls.Dialer{NetDialer: &dialer, Config: &tls.Config{RootCAs: a.FeedAuthorities}}).DialContext
	}
	for heard := time.Now().Add(-longestWait); ctx.Err() == nil; {
		dialled := time.Now()
		connection, err := connect(ctx, "tcp", address)
		if err == nil { // a server may have kept what came meanwhile, and then sends it a round trip from now
			a.backlog.Store(&backlog{since: heard, beginsBy: time.Now().Add(catchUp + 2*time.Since(dialled))})
			err = a.converse(ctx, connection, func(frame []byte) {
				deliver(frame)
				heard = time.Now()
			})
		}
		if ctx.Err() == nil {
			a.tally.feedFailures.note("the feed is not connected; trying again", "feed", a.From, "error", err)
		}
		sleep.For(ctx, redialPause)
	}
	return nil
}

// converse reads a connection, and says to the server what its format asks.
func (a *agent) converse(ctx context.Context, connection net.Conn, deliver func([]byte)) error {
	if a.Format.greeting == nil {
		return a.readAll(ctx, connection, deliver)
	}
	var ended error
	say := func(text []byte, err error) {
		if err == nil && text != nil {
			_ = connection.SetWriteDeadline(time.Now().Add(sayWithin)) // if the connection is broken, the write says so
			_, err = connection.Write(text)
		}
		if err != nil {
			ended = cmp.Or(ended, err)
			connection.Close()
		}
	}
	say(a.Format.greeting(), nil)
	err := a.readAll(ctx, connection, func(frame []byte) {
		say(a.Format.answer(frame))
		deliver(frame)
	})
	return cmp.Or(ended, err)
}

// listen takes datagrams, and joins the group if the address is one of multicast.
func (a *agent) listen(address string) (feed, error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	var socket *net.UDPConn
	if local.IP.IsMulticast() {
		socket, err = listenToGroup(local, a.Interface)
	} else if a.Interface != "" {
		err = errors.New("--interface is only for a multicast group")
	} else {
		socket, err = net.ListenUDP("udp", local)
	}
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(4 << 20) // a tracker sends all its tracks in one burst; the system may allow less
	return func(ctx context.Context, deliver func([]byte)) error {
		defer context.AfterFunc(ctx, func() { socket.Close() })()
		for datagram, feed := make([]byte, mostFrameBytes), (datagrams{agent: a}); ; {
			_ = socket.SetReadDeadline(time.Now().Add(trailerWithin)) // if the socket is closed, the read says so
			length, from, err := socket.ReadFromUDPAddrPort(datagram)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				feed.endOverdue(time.Now().UnixMilli(), deliver)
				continue
			} else if err != nil {
				return err
			}
			feed.take(from, datagram[:length], time.Now().UnixMilli(), deliver)
		}
	}, nil
}

// device reads a serial port or a pipe, or standard input for "-".
func (a *agent) device(ctx context.Context, deliver func([]byte)) (err error) {
	file, idle := os.Stdin, false
	if a.From != "-" {
		idle = isIdlePipe(a.From)
		if file, err = openDevice(a.From); err != nil {
			return err
		}
	}
	if !idle {
		if since := unreadSince(file); since != nil {
			a.backlog.Store(&backlog{since: *since})
		}
	}
	return a.readAll(ctx, file, deliver)
}

func (a *agent) readAll(ctx context.Context, source io.ReadCloser, deliver func([]byte)) error {
	defer source.Close()
	defer context.AfterFunc(ctx, func() { source.Close() })()
	if !a.Format.text {
		return a.cut(source, deliver)
	}
	lines := endingLines(source)
	defer lines.Close()
	return a.cut(lines, deliver)
}

// cut hands over the frames of a stream, each in its own memory.
func (a *agent) cut(source io.Reader, deliver func([]byte)) error {
	frames := bufio.NewScanner(source)
	frames.Buffer(nil, 2*mostFrameBytes)
	frames.Split(a.Format.split)
	for frames.Scan() {
		deliver(bytes.Clone(frames.Bytes()))
	}
	if err := frames.Err(); err != nil {
		return fmt.Errorf("reading the feed: %w", err)
	}
	return nil
}
