package desk

import (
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

// hadNoRival answers a conditional write that has been saved, if another of the same note or zone was saved since it looked.
// Both had then found their version standing. Whichever is logged later learns of the other here.
func (x *write) hadNoRival(saved api.Act) bool {
	isRetry := func(f findings) bool { return f.Earlier != nil }
	if x.r.Header.Get("If-Match") == "" || x.before.problem != nil || slices.ContainsFunc(x.before.bySector, isRetry) {
		return true
	}
	q := about(acts, "")
	q.FromMs = saved.Order       // which is just past the second that it looked at
	since, _ := x.ask(x.r, 0, q) // every sector has such acts. It is saved, even if this fails
	for _, other := range since.Acts {
		if other.ID != saved.ID && haveOneSubject(other, saved) && !x.expects(other.ID) {
			answer.Errorf(x.w, http.StatusConflict, "%s changed it at the same moment: both changes are in the log, so see which one stands", other.By)
			return false
		}
	}
	return true
}

func haveOneSubject(a, b api.Act) bool {
	if a.Zone != nil && b.Zone != nil {
		return a.Zone.ID == b.Zone.ID
	}
	return a.Kind == api.PutNote && b.Kind == api.PutNote && a.Tracks[0].ID == b.Tracks[0].ID
}
