// Package tally checks that no acknowledged report is lost or saved twice, in a load too large for one machine to remember.
//
// Each share of the load sums up what its sites were told is saved: a count and a checksum for each site and second.
// Other processes sum up the cluster's exports in the same way. Sums can be added in any order, so only they need to travel.
package tally

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"slices"
	"strings"

	"coastpic/api"
)

// Tally sums up saved reports.
type Tally map[Second]Sum

// Second is one site's, by its reports' own times.
type Second struct {
	Site  string
	TimeS int64
}

// Sum stands for a set of reports.
type Sum struct {
	Saved    int
	Checksum uint64 // of the saved ones
	Open     int    // reports that were sent and never had a verdict, which the cluster may or may not hold
}

func (t Tally) add(second Second, more Sum) {
	sum := t[second]
	t[second] = Sum{sum.Saved + more.Saved, sum.Checksum + more.Checksum, sum.Open + more.Open}
}

// checksum covers a report's identity within its site, and all its values.
func checksum(timeMs int64, report *api.Report) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(fmt.Append(nil, timeMs, report.Fingerprint(0), " ", report.Label)) // a hash cannot fail
	return hash.Sum64()
}

// Write gives a line to each sum.
func (t Tally) Write(w io.Writer) error {
	lines := bufio.NewWriter(w)
	for second, sum := range t {
		fmt.Fprintf(lines, "%q %d %d %x %d\n", second.Site, second.TimeS, sum.Saved, sum.Checksum, sum.Open)
	}
	return lines.Flush()
}

// Read adds what [Tally.Write] wrote.
func (t Tally) Read(r io.Reader) error {
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		var second Second
		var sum Sum
		if _, err := fmt.Sscanf(lines.Text(), "%q %d %d %x %d", &second.Site, &second.TimeS, &sum.Saved, &sum.Checksum, &sum.Open); err != nil {
			return fmt.Errorf("%.80q is no line of a tally: %w", lines.Text(), err)
		}
		t.add(second, sum)
	}
	return lines.Err()
}

// Comparison is how the sites' tally fared against the cluster's.
type Comparison struct {
	Exact      int // reports in seconds whose checksums agree
	Counted    int // reports in seconds with some open, where the cluster holds more and only the count can be checked
	Mismatches []string
}

// Compare holds what the sites were told against what the cluster exports.
func Compare(told, exported Tally) Comparison {
	all := Tally{}
	maps.Copy(all, told)
	maps.Copy(all, exported)
	var c Comparison
	for _, second := range slices.SortedFunc(maps.Keys(all), inOrder) {
		ours, theirs := told[second], exported[second]
		switch extra := theirs.Saved - ours.Saved; {
		case extra == 0 && ours.Checksum == theirs.Checksum:
			c.Exact += ours.Saved
		case extra > 0 && extra <= ours.Open:
			c.Counted += ours.Saved
		default:
			c.Mismatches = append(c.Mismatches, fmt.Sprintf("%s at %d s: %d acknowledged and %d open, but the cluster holds %d, or other ones",
				second.Site, second.TimeS, ours.Saved, ours.Open, theirs.Saved))
		}
	}
	return c
}

func inOrder(a, b Second) int {
	return cmp.Or(cmp.Compare(a.TimeS, b.TimeS), cmp.Compare(a.Site, b.Site))
}

// Err is nil if the tallies agree, and were not empty.
func (c Comparison) Err() error {
	const mostShown = 10
	if len(c.Mismatches) > 0 {
		return fmt.Errorf("%d of the sites' seconds differ:\n%s", len(c.Mismatches), strings.Join(c.Mismatches[:min(len(c.Mismatches), mostShown)], "\n"))
	}
	if c.Exact == 0 {
		return errors.New("the tallies hold no report, so nothing was checked")
	}
	return nil
}
