package answer

import (
	"net/http"
	"runtime/debug"
)

// Panicked is what a node logs when a request has panicked. Trials look for it.
const Panicked = "a request panicked"

// Recovering tells of a handler's panic, and answers 500. If the answer has begun, it breaks that off, so that it cannot pass for a whole one.
func Recovering(next http.HandlerFunc, tell func(cause any, stack []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		watched := &beginning{ResponseWriter: w}
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			meant := cause == any(http.ErrAbortHandler)
			if !meant {
				tell(cause, debug.Stack())
			}
			if meant || watched.begun {
				panic(http.ErrAbortHandler)
			}
			w.Header().Del("Content-Length")
			w.Header().Del("Content-Encoding")
			Errorf(w, http.StatusInternalServerError, "this node failed to answer, and its log says why: a change may or may not have been made")
		}()
		next(watched, r)
	}
}

// beginning notes whether an answer has begun.
type beginning struct {
	http.ResponseWriter
	begun bool
}

func (b *beginning) Unwrap() http.ResponseWriter { return b.ResponseWriter }

func (b *beginning) WriteHeader(status int) {
	b.begun = true
	b.ResponseWriter.WriteHeader(status)
}

func (b *beginning) Write(text []byte) (int, error) {
	b.begun = true
	return b.ResponseWriter.Write(text)
}
