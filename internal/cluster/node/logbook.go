package node

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/logbook"
)

// kindOf says what the logbook calls a route's requests. A new route that writes is a change without being named here.
func kindOf(pattern string) logbook.Kind {
	switch pattern {
	case "POST /v1/scans":
		return ""
	case "POST /v1/sign-in", "GET /v1/me": // a console asks the second as it opens, also with a token
		return logbook.SignIn
	case "GET /v1/evidence", "GET /v1/passages", "GET /v1/regions/{region}/reports", "GET /v1/regions/{region}/mail", "GET /debug/pprof/{profile}":
		return logbook.Export
	}
	if strings.HasPrefix(pattern, "GET ") {
		return ""
	}
	return logbook.Change
}

func (n *node) readLogbook(w http.ResponseWriter, r *http.Request) {
	var errs []error
	number := func(name string, absent int64) int64 {
		value, err := strconv.ParseInt(cmp.Or(r.FormValue(name), strconv.FormatInt(absent, 10)), 10, 64)
		errs = append(errs, err)
		return value
	}
	q := logbook.Question{
		FromMs: number("from_ms", 0), ToMs: number("to_ms", math.MaxInt64), Limit: int(number("limit", 1000)),
		Who: r.FormValue("who"), Kind: logbook.Kind(r.FormValue("kind")),
	}
	switch {
	case errors.Join(errs...) != nil, q.Limit < 1, q.Limit > logbook.MaxLimit:
		answer.Errorf(w, http.StatusBadRequest, "give from_ms and to_ms in Unix milliseconds, and a limit from 1 to %d", logbook.MaxLimit)
		return
	case !slices.Contains([]logbook.Kind{"", logbook.SignIn, logbook.Refusal, logbook.Export, logbook.Change}, q.Kind):
		answer.Errorf(w, http.StatusBadRequest, "the kind is %.40q: use sign-in, refusal, export or change", q.Kind)
		return
	}
	page, err := logbook.Read(r.Context(), n.log, q)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v: try again, or another node", err)
		return
	}
	answer.JSON(w, http.StatusOK, page)
}
