package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"coastpic/api"
)

// The events of an alert.
const (
	raised         = "raised"
	acknowledged   = "acknowledged"
	unacknowledged = "unacknowledged"
	ended          = "ended"
)

// event is what has happened to an alert.
type event struct {
	Event string    `json:"event"`
	Alert api.Alert `json:"alert"`

	act      string    // the acknowledgement that it tells of, if any
	dueAt    time.Time // zero until it has been tried
	underWay bool
}

// isCall reports whether an event is the first word of an emergency's call for help.
func (e *event) isCall() bool {
	return e.Event == raised && e.Alert.Kind == api.AlertDistress && e.Alert.Rank == api.Emergency
}

func (e *event) key() string {
	if e.act != "" { // an alert may be acknowledged again after an undo
		return fmt.Sprintf("%s-%d-%x-%s", e.Alert.ID, e.Alert.RaisedMs, e.act, e.Event)
	}
	return fmt.Sprintf("%s-%d-%s", e.Alert.ID, e.Alert.RaisedMs, e.Event)
}

// markup escapes what a chat room would take for a link or a mention. A call's words are anybody's.
var markup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;", "@", "@\u200b")

// body has a line for people too, under the keys that chat rooms demand: Slack's and Mattermost's "text", and Discord's "content".
func (e *event) body() ([]byte, error) {
	const mostLetters = 1500 // Discord takes 2,000
	latest := e.Alert.AtLatest()
	line := fmt.Sprintf("%s %s at %.4f, %.4f: %.*s", e.Alert.Kind, e.Event, latest.Lat, latest.Lon, mostLetters, latest.Reason)
	return json.Marshal(struct {
		*event
		Text     string              `json:"text"`
		Content  string              `json:"content"`
		Mentions map[string][]string `json:"allowed_mentions"`
	}{e, markup.Replace(line), line, map[string][]string{"parse": {}}})
}

// refusal is an answer that is no 2xx.
type refusal struct {
	status int
	words  []byte
	pause  time.Duration // that the pager asks for, if any
}

func (r *refusal) Error() string { return fmt.Sprintf("it answered %d: %.200q", r.status, r.words) }

// pauseAskedBy reads Retry-After, in either form.
func pauseAskedBy(answer *http.Response) time.Duration {
	const least = time.Second
	after := answer.Header.Get("Retry-After")
	if answer.StatusCode != http.StatusTooManyRequests && (answer.StatusCode != http.StatusServiceUnavailable || after == "") {
		return 0
	}
	if at, err := http.ParseTime(after); err == nil {
		return max(least, time.Until(at))
	}
	if seconds, err := strconv.ParseFloat(after, 64); err == nil && seconds > least.Seconds() {
		return time.Duration(min(seconds, longestPause.Seconds()) * float64(time.Second))
	}
	return least
}

func (w *Webhook) post(ctx context.Context, e event) error {
	body, err := e.body()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", e.key())
	answer, err := w.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which is often a secret
	}
	defer answer.Body.Close()
	words, _ := io.ReadAll(io.LimitReader(answer.Body, 64<<10)) // so that its connection can be used again
	if answer.StatusCode/100 != 2 {
		// An error page may repeat the path.
		if path := request.URL.Path; len(path) > 1 {
			words = bytes.ReplaceAll(words, []byte(path), []byte("/…"))
		}
		return &refusal{answer.StatusCode, words, pauseAskedBy(answer)}
	}
	return nil
}
