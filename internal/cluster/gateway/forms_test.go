package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/known"
)

// writtenScan is a scan of "west" in JSON. Each of its reports is sound but for the fields given, which come first.
func writtenScan(fields ...string) []byte {
	reports := make([]string, len(fields))
	for i, own := range fields {
		reports[i] = fmt.Sprintf(`{%s"lat":50.5,"lon":%.3f,"ve":0,"vn":0,"cov":[400,0,0,0,400,0,0,4,0,4],"existence":1}`, own, -0.9+0.001*float64(i%800))
	}
	return fmt.Appendf(nil, `{"site":"west","time_ms":%d,"tracks":[%s]}`, int64(nowMs), strings.Join(reports, ","))
}

func freshGateway() *Gateway {
	return New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
}

// docs/integration.md: "If its number cannot be true, ... it is dropped and the report counts without it."
// The same numbers as an imo, a status or a heading are dropped.
func TestAnMMSIThatCannotBeTrueCostsNoVessel(t *testing.T) {
	known.Bug(t, "E-17")
	for _, mmsi := range []string{"-1", "9999999999", "235000001.5"} {
		if _, ack := send(t, freshGateway(), "west", writtenScan(`"label":"7","mmsi":`+mmsi+`,`)); ack.Counts.Accepted != 1 {
			t.Errorf("with an mmsi of %s: %+v", mmsi, ack.Refused)
		}
	}
}

// Python writes bytes that are not UTF-8 as lone surrogates. Sent raw, or in the binary form, such a label is invalid.
func TestTwoLabelsAreNeverMadeOne(t *testing.T) {
	known.Bug(t, "E-18")
	_, ack := send(t, freshGateway(), "west", writtenScan(`"label":"T\udc80",`, `"label":"T\udc81",`))
	if ack.Counts.Invalid != 2 && ack.Counts.Accepted != 2 {
		t.Errorf("two different labels had %+v, %+v", ack.Counts, ack.Refused)
	}
}

// The contract: "One bad report does not spoil the rest of its scan." In the binary form it never does.
func TestBadReportsInJSONSpoilNoOthers(t *testing.T) {
	known.Bug(t, "E-18")
	unlabelled := make([]string, 257)
	if status, ack := send(t, freshGateway(), "west", writtenScan(append(unlabelled, `"label":"sound",`)...)); status != http.StatusOK || ack.Counts.Accepted == 0 {
		t.Errorf("beside %d reports without a label, a sound report had %d: %s", len(unlabelled), status, ack.Error)
	}
}

// docs/integration.md: "`refused` lists each report that is neither `accepted` nor `duplicate`", and "`counts` adds them up".
func TestARefusalForOverloadListsTheScansOwnReports(t *testing.T) {
	known.Bug(t, "E-18")
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{ReportsPerSecond: 1}, prometheus.NewRegistry())
	send(t, g, "west", writtenScan(`"label":"1",`)) // which uses up the site's rate
	_, ack := send(t, g, "west", writtenScan(`"label":"1","class":{"label":"cargo"},`, `"l\u0061bel":"2",`))
	var labels []string
	for _, refusal := range ack.Refused {
		labels = append(labels, refusal.Label)
	}
	if got := fmt.Sprint(labels); len(labels) > 0 && got != "[1 2]" || ack.Counts != (api.Counts{Retry: len(labels)}) {
		t.Errorf("nothing of the reports 1 and 2 was logged, and the answer lists %s, with %+v", got, ack.Counts)
	}
}
