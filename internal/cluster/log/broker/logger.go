package broker

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/nats-io/nats.go"
)

// logger passes the server's messages to slog, and keeps a fatal one instead of exiting.
type logger struct {
	to    *slog.Logger
	fatal atomic.Pointer[error]
}

func (l *logger) Noticef(format string, v ...any) { l.to.Debug(fmt.Sprintf(format, v...)) }
func (l *logger) Debugf(string, ...any)           {}
func (l *logger) Tracef(string, ...any)           {}
func (l *logger) Warnf(format string, v ...any)   { l.to.Info(fmt.Sprintf(format, v...)) }

func (l *logger) Errorf(format string, v ...any) {
	if text := fmt.Sprintf(format, v...); strings.Contains(text, "connect to route (attempt 1)") {
		l.to.Info(text) // some node must start first
	} else {
		l.to.Warn(text)
	}
}

func (l *logger) Fatalf(format string, v ...any) {
	err := fmt.Errorf(format, v...)
	l.fatal.CompareAndSwap(nil, &err)
}

func (l *logger) failure() error {
	if err := l.fatal.Load(); err != nil {
		return *err
	}
	return nil
}

func (l *logger) clientError(_ *nats.Conn, subscription *nats.Subscription, err error) {
	var subject string
	if subscription != nil {
		subject = subscription.Subject
	}
	l.to.Warn("messages between nodes were dropped", "subject", subject, "error", err)
}
