package virtual

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A NATS server opens its own sockets, so it cannot run here. This stands in for the servers of all the machines, and speaks
// their protocol to the real client. Like them it delivers in order and at most once, and says when a request has no responder.

const (
	routeEndsAfter = 2 * time.Second // without a pong
	routeDialsEach = time.Second

	busGreeting  = `INFO {"proto":1,"headers":true,"max_payload":67108864}` + "\r\n"
	noResponders = "NATS/1.0 503\r\n\r\n"
)

// route is the connection between two machines' servers. It holds messages through a short break, and loses them in a long one.
type route struct {
	brokenSince time.Time // or zero
	upAt        time.Time
}

func (r *route) follow(ends path, joined bool) {
	switch {
	case !joined && r.brokenSince.IsZero():
		r.brokenSince = time.Now()
	case joined && r.timedOut():
		if port := ends.to.busPort; port != nil {
			port.drop(ends.from)
		}
		*r = route{upAt: time.Now().Add(rand.N(routeDialsEach))}
	case joined:
		r.brokenSince = time.Time{}
	}
}

func (r *route) timedOut() bool {
	return !r.brokenSince.IsZero() && time.Since(r.brokenSince) > routeEndsAfter
}

// busPort is a process's connection to its server.
type busPort struct {
	*inbox
	owner         *process
	opened        time.Time
	unparsed      []byte
	subscriptions []subscription
}

type subscription struct{ pattern, id string }

func (p *process) InProcessConn() (net.Conn, error) {
	m := p.machine
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if p.dead {
		return nil, net.ErrClosed
	}
	m.busPort = &busPort{inbox: m.newInbox(), owner: p, opened: time.Now()}
	p.sockets[m.busPort] = true
	m.busPort.send(m, []byte(busGreeting))
	return m.busPort, nil
}

func (b *busPort) Write(data []byte) (int, error) {
	b.machine.network.mutex.Lock()
	defer b.machine.network.mutex.Unlock()
	if b.ended != nil {
		return 0, b.ended
	}
	b.unparsed = append(b.unparsed, data...)
	rest := b.unparsed
	for whole := true; whole; {
		rest, whole = b.obey(rest)
	}
	b.unparsed = append(b.unparsed[:0], rest...)
	return len(data), nil
}

// obey carries out the first command, if all of it has come.
func (b *busPort) obey(commands []byte) (rest []byte, whole bool) {
	line, rest, whole := bytes.Cut(commands, []byte("\r\n"))
	if !whole {
		return commands, false
	}
	switch words := strings.Fields(string(line)); words[0] {
	case "PING":
		b.send(b.machine, []byte("PONG\r\n"))
	case "SUB":
		b.subscriptions = append(b.subscriptions, subscription{words[1], words[len(words)-1]})
	case "UNSUB": // with a count, the client drops what comes beyond it
		b.subscriptions = slices.DeleteFunc(b.subscriptions, func(s subscription) bool { return s.id == words[1] && len(words) == 2 })
	case "PUB", "HPUB":
		size, _ := strconv.Atoi(words[len(words)-1])
		if len(rest) < size+2 {
			return commands, false
		}
		b.publish(words, rest[:size])
		rest = rest[size+2:]
	}
	return rest, true
}

// publish takes "PUB subject [reply] size", or "HPUB subject [reply] header-size size".
func (b *busPort) publish(words []string, payload []byte) {
	verb, wordsWithReply := "MSG", 4
	if words[0] == "HPUB" {
		verb, wordsWithReply = "HMSG", 5
	}
	heard := false
	for _, m := range b.machine.network.machines {
		if b.isRoutedTo(m.busPort) && m.busPort.deliver(b.machine, verb, words[1], strings.Join(words[2:], " "), payload) {
			heard = true
		}
	}
	if !heard && len(words) == wordsWithReply {
		b.deliver(b.machine, "HMSG", words[2], fmt.Sprint(len(noResponders), len(noResponders)), []byte(noResponders))
	}
}

func (b *busPort) isRoutedTo(other *busPort) bool {
	if other == nil || other == b {
		return other == b
	}
	r := b.machine.network.routes[path{b.machine, other.machine}]
	wasMade := r.brokenSince.IsZero() || b.opened.Before(r.brokenSince) && other.opened.Before(r.brokenSince)
	return wasMade && !r.timedOut() && !time.Now().Before(r.upAt)
}

func (b *busPort) deliver(from *Machine, verb, subject, replyAndSizes string, payload []byte) (wanted bool) {
	for _, s := range b.subscriptions {
		if matches(s.pattern, subject) {
			b.send(from, slices.Concat([]byte(verb+" "+subject+" "+s.id+" "+replyAndSizes+"\r\n"), payload, []byte("\r\n")))
			wanted = true
		}
	}
	return wanted
}

func matches(pattern, subject string) bool {
	wanted, pattern, patternGoesOn := strings.Cut(pattern, ".")
	token, subject, subjectGoesOn := strings.Cut(subject, ".")
	return wanted == ">" || (wanted == token || wanted == "*") && patternGoesOn == subjectGoesOn && (!patternGoesOn || matches(pattern, subject))
}

func (b *busPort) release() {
	b.end(net.ErrClosed)
	b.machine.busPort = nil
}

func (b *busPort) Close() error         { return b.owner.close(b) }
func (b *busPort) LocalAddr() net.Addr  { return &net.TCPAddr{IP: b.machine.ip} }
func (b *busPort) RemoteAddr() net.Addr { return b.LocalAddr() }
