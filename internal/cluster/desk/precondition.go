package desk

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
)

// A write of a note or a zone may say, in If-Match, which versions it is meant to replace. A version is the id of the act that
// made it, or one of these.
const (
	absentVersion = "none"
	coastVersion  = "coast" // a zone as the coast file has it
)

// expects reports whether the request may replace a version.
func (x *write) expects(version string) bool {
	listed := strings.Join(x.r.Header.Values("If-Match"), ",")
	return listed == "" || listed == "*" && version != absentVersion ||
		slices.ContainsFunc(strings.Split(listed, ","), func(tag string) bool { return strings.Trim(tag, `" `) == version })
}

// isAsRead answers the request if something has been changed since its caller read it.
func (x *write) isAsRead(what string, last api.Signature) bool {
	switch {
	case x.expects(last.Act):
		return true
	case last.Act == absentVersion:
		answer.Errorf(x.w, http.StatusPreconditionFailed, "the %s has been removed since you read it", what)
	case last.Act == coastVersion:
		answer.Errorf(x.w, http.StatusPreconditionFailed, "the %s is now as the coast file has it", what)
	default:
		at := time.UnixMilli(last.TimeMs).UTC().Format(time.TimeOnly)
		answer.Errorf(x.w, http.StatusPreconditionFailed, "the %s has changed since you read it: it is now as %s saved it at %s", what, last.By, at)
	}
	return false
}

func (x *write) zoneIsAsRead(id string) bool {
	last, zones := api.Signature{Act: absentVersion}, x.before.zones()
	if i := slices.IndexFunc(zones, isCalled(id)); i >= 0 && zones[i].Drawn != nil {
		last = *zones[i].Drawn
	} else if i >= 0 {
		last.Act = coastVersion
	}
	return x.isAsRead("zone", last)
}

func (x *write) noteIsAsRead() bool {
	last := api.Signature{Act: absentVersion}
	if _, found := x.before.bestAcquainted(); len(found.Notes) > 0 {
		last = found.Notes[len(found.Notes)-1].Signature
	}
	return x.isAsRead("note", last)
}

// seenOrder is nil unless the request names versions. Then any change of a higher order than this is one that it has not allowed for.
func (x *write) seenOrder() *int64 {
	if listed := x.r.Header.Get("If-Match"); listed == "" || listed == "*" || !x.before.anyAnswered() {
		return nil
	}
	seen := int64(math.MaxInt64)
	for _, index := range x.before.having(hasAnswered) {
		seen = min(seen, x.before.bySector[index].NewestOrder)
	}
	for _, e := range x.node.Directory().After(seen) {
		if x.expects(e.Act.ID) {
			seen = max(seen, e.Act.Order)
		}
	}
	return &seen
}
