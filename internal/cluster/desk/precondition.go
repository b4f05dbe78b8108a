package desk

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/directory"
)

// A write of a note or a zone may say, in If-Match, which versions it is meant to replace. A version is the id of the act that
// made it, or one of these.
const (
	absentVersion = "none"
	coastVersion  = "coast" // a zone as the coast file has it
	anyVersion    = "*"
)

// expects reports whether the request may replace a version.
func (x *write) expects(version string) bool {
	listed := strings.Join(x.r.Header.Values("If-Match"), ",")
	return listed == "" || listed == anyVersion && version != absentVersion || lists(listed, version)
}

// lists looks for a version, and does not split the list, since a key may hold commas and quotes. Either all have quotes, or none has.
func lists(listed, version string) bool {
	tag := regexp.QuoteMeta(version)
	if strings.Contains(listed, `"`) {
		tag = `"` + tag + `"`
	}
	return listed == version || regexp.MustCompile(`(^|,)\s*`+tag+`\s*(,|$)`).MatchString(listed)
}

// joinedMark ends the version of a note that holds several acts' texts. Whoever read only the newest of them does not know it.
var joinedMark = regexp.MustCompile(`~joined-[0-9a-f]{16}$`)

func versionOf(note api.Note) string {
	if len(note.Joined) == 0 {
		return note.Act
	}
	return fmt.Sprintf("%s~joined-%.8x", note.Act, sha256.Sum256(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(note.Joined)))))
}

// withVersions makes notes ready to be served.
func withVersions(notes []api.Note) []api.Note {
	for i := range notes {
		notes[i].Act = versionOf(notes[i])
	}
	return notes
}

// isAsRead answers the request if something has been changed since its caller read it.
func (x *write) isAsRead(what string, last api.Signature) bool {
	switch {
	case x.expects(last.Act):
		return true
	case x.expectsUncopied():
		answer.Errorf(x.w, http.StatusServiceUnavailable, "no sector that answers has yet copied that version of the %s: send it again", what)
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

// expectsUncopied reports whether the request names a version that is newer than all which it was checked against.
func (x *write) expectsUncopied() bool {
	listed := strings.Join(x.r.Header.Values("If-Match"), ",")
	return slices.ContainsFunc(x.node.Directory().Entries, func(e *directory.Entry) bool {
		return e.Act.Order > x.checkedOrder && (e.Act.Kind == api.PutZone || e.Act.Kind == api.PutNote) && lists(listed, e.Act.ID)
	})
}

func (x *write) zoneIsAsRead(id string) bool {
	if !x.before.anyAnswered() {
		return x.r.Header.Get("If-Match") == "" || x.zoneIsAsEntered(id)
	}
	last, zones := api.Signature{Act: absentVersion}, x.before.zones()
	x.checkedOrder = x.before.foremost().NewestOrder
	if i := slices.IndexFunc(zones, isCalled(id)); i >= 0 && zones[i].Drawn != nil {
		last = *zones[i].Drawn
	} else if i >= 0 {
		last.Act = coastVersion
	}
	return x.isAsRead("zone", last)
}

// zoneIsAsEntered goes by the directory alone. That cannot tell if it has no act of the zone, or an undo has followed the last.
func (x *write) zoneIsAsEntered(id string) bool {
	entered := x.node.Directory()
	last := entered.Rival(&api.Act{Operation: api.Operation{Zone: &api.Zone{ID: id}}}, 0)
	if last == nil || slices.ContainsFunc(entered.Entries, func(e *directory.Entry) bool { return e.Act.Kind == api.Undo && e.Act.Order > last.Order }) {
		x.before.unavailable(x.w)
		return false
	}
	if x.checkedOrder = last.Order; last.Kind == api.RemoveZone {
		return x.isAsRead("zone", api.Signature{Act: absentVersion})
	}
	return x.isAsRead("zone", api.Signature{Act: last.ID, By: last.By, TimeMs: last.Order})
}

func (x *write) noteIsAsRead() bool {
	last := api.Signature{Act: absentVersion}
	_, found := x.before.bestAcquainted()
	if x.checkedOrder = found.NewestOrder; len(found.Notes) > 0 {
		note := found.Notes[len(found.Notes)-1]
		last = api.Signature{Act: versionOf(note), By: note.By, TimeMs: note.TimeMs}
	}
	return x.isAsRead("note", last)
}

// commitIfAsRead is Commit, but makes no entry if If-Match has ceased to hold since it was checked.
func (x *write) commitIfAsRead(record directory.Record) (entry *directory.Entry, ok bool) {
	const mostRivals = 16
	switch x.r.Header.Get("If-Match") {
	case "":
		return x.node.Commit(x.w, x.r, record)
	case anyVersion:
	default:
		return x.commitAfter(record, x.seenOrder())
	}
	for range mostRivals { // any of which will do, but for a removal
		seen := x.checkedOrder
		if rival := x.node.Directory().Rival(record.Act, seen); rival != nil && x.node.Directory().Entry(x.r.Header.Get(keyHeader)) == nil {
			if seen = rival.Order; rival.Kind == api.RemoveZone || rival.Kind == api.PutNote && rival.Text == "" {
				break
			}
		}
		if entry, ok = x.commitAfter(record, seen); entry != nil || !ok {
			return entry, ok
		}
	}
	return nil, true
}

// commitAfter makes no entry if an act above some order has changed the same thing, or if what stood has been undone.
func (x *write) commitAfter(record directory.Record, seenOrder int64) (*directory.Entry, bool) {
	if last := x.node.Directory().Predecessor(record.Act, x.checkedOrder); last != nil {
		record.Unless = append(record.Unless, directory.UndoneFact(last.ID, 0))
	}
	if record.Act.Kind == api.PutNote {
		for _, id := range record.Act.Replaces {
			record.Unless = append(record.Unless, directory.UndoneFact(id, 0))
		}
	}
	record.SeenOrder = &seenOrder
	return x.node.Commit(x.w, x.r, record)
}

// seenOrder is for a request that names versions. Any change of a higher order than this is one that it has not allowed for.
func (x *write) seenOrder() int64 {
	if !x.before.anyAnswered() {
		return x.checkedOrder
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
	return seen
}
