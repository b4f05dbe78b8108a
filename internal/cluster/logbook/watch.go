package logbook

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// answerWaits is how long an answer waits for its entry to be durable. It then goes out, and the entry follows when it can:
// a sector must go on working while the logbook's log has no majority.
const answerWaits = time.Second

// Watch enters a route's requests under a kind. If that is empty, it enters only those that are refused.
func (b *Book) Watch(kind Kind, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		watched := &exchange{ResponseWriter: w, book: b, request: r, entry: Entry{Kind: kind}}
		r = r.WithContext(context.WithValue(r.Context(), entryKey{}, &watched.entry))
		if kind == Change {
			watched.body.ReadCloser, r.Body = r.Body, &watched.body
		}
		next(watched, r)
		watched.enter(http.StatusOK) // if nothing was written
	}
}

// exchange enters a request just before the first byte of its answer.
type exchange struct {
	http.ResponseWriter
	book    *Book
	request *http.Request
	body    opening
	entry   Entry
}

func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) WriteHeader(status int) {
	x.enter(status)
	x.ResponseWriter.WriteHeader(status)
}

func (x *exchange) Write(b []byte) (int, error) {
	x.enter(http.StatusOK)
	return x.ResponseWriter.Write(b)
}

func (x *exchange) enter(status int) {
	if x.entry.Status != 0 {
		return
	}
	x.entry.Status = status
	e, target := x.entry, x.request.URL.RequestURI()
	switch {
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		e.Kind, target = Refusal, x.request.URL.EscapedPath() // somebody may have put a token in the query
	case e.Kind == "", e.Credential == "":
		return
	case e.Kind != Change && status >= http.StatusBadRequest: // a change that failed may still have been made
		return
	}
	e.From, _, _ = net.SplitHostPort(x.request.RemoteAddr)
	e.Request, e.Detail = clip(x.request.Method+" "+target), clip(cmp.Or(e.Detail, string(x.body.kept)))
	if durable := x.book.note(e); durable != nil && e.Kind != Refusal {
		select {
		case <-durable:
		case <-time.After(answerWaits):
		}
	}
}

// opening keeps the first bytes that are read of a body.
type opening struct {
	io.ReadCloser
	kept []byte
}

func (o *opening) Read(b []byte) (int, error) {
	n, err := o.ReadCloser.Read(b)
	for _, c := range b[:n] {
		padding := c <= ' ' && (len(o.kept) == 0 || o.kept[len(o.kept)-1] <= ' ') // which would push out what matters
		if !padding && len(o.kept) < 2*textBytes {                                // more than is entered, so that no token is cut in two
			o.kept = append(o.kept, c)
		}
	}
	return n, err
}
