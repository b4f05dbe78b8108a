// Package answer writes the JSON answers of the HTTP interface.
package answer

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// JSON answers with a value.
func JSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the client has gone
}

// Problem is the body of an answer that is not a success.
type Problem struct {
	Error string `json:"error"`
}

// Errorf answers with what was wrong, and what to do about it.
func Errorf(w http.ResponseWriter, status int, format string, args ...any) {
	JSON(w, status, Problem{fmt.Sprintf(format, args...)})
}
