// Package answer writes the JSON answers of the HTTP interface.
package answer

import (
	"encoding/json"
	"fmt"
	"net/http"

	"coastpic/internal/cluster/share"
)

// JSON answers with a value.
func JSON(w http.ResponseWriter, status int, value any) {
	text, err := json.Marshal(value)
	if err != nil {
		unwritable(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_, _ = w.Write(append(text, '\n')) // it fails only if the client has gone
}

func unwritable(w http.ResponseWriter, err error) {
	Errorf(w, http.StatusInternalServerError, "the answer cannot be written as JSON: %v", err)
}

// Long answers 200 with a value that may take long to make and to write down, which is done on its caller's share of the cores.
func Long(w http.ResponseWriter, r *http.Request, value func() any) {
	if text, made := Make(w, r, value); made {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(text) // it fails only if the client has gone
	}
}

// Make returns what Long would send. If it cannot, it answers the request.
func Make(w http.ResponseWriter, r *http.Request, value func() any) (text []byte, made bool) {
	var err error
	if made = share.Compute(r.Context(), func() { text, err = json.Marshal(value()) }); !made {
		Errorf(w, http.StatusServiceUnavailable, "the request ended while this credential's others were being answered")
	} else if err != nil {
		unwritable(w, err)
	}
	return append(text, '\n'), made && err == nil
}

// Problem is the body of an answer that is not a success.
type Problem struct {
	Error string `json:"error"`
}

// Errorf answers with what was wrong, and what to do about it.
func Errorf(w http.ResponseWriter, status int, format string, args ...any) {
	JSON(w, status, Problem{fmt.Sprintf(format, args...)})
}
