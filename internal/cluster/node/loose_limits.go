package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"coastpic/internal/cluster/census"
	"coastpic/internal/sector"
)

// A site that sends all that it may takes about 60 kB of each replica's memory for each report a second, and so does whoever
// has stolen its token. Nothing tells the two apart, but an administrator can know what each site needs.
const (
	// harmlessReports a second cost a replica about 256 MiB.
	harmlessReports = 4000
	looseTimes      = 10
	// trafficKnownAfter is how long the nodes must have run before their counts say what is usual.
	trafficKnownAfter = time.Hour
)

// warnOfLooseLimits names the sites whose limits are far above what they send.
func warnOfLooseLimits(terms map[string]sector.Terms, returns []census.Return) (warnings []string) {
	perSecond := map[string]float64{}
	for _, r := range returns {
		if r.Up < trafficKnownAfter {
			return nil
		}
		for site, traffic := range r.Traffic {
			perSecond[site] += float64(traffic.Counts.Accepted) / r.Up.Seconds()
		}
	}
	loose := slices.DeleteFunc(slices.Sorted(maps.Keys(terms)), func(site string) bool {
		limit := float64(terms[site].Limits.Reports)
		return terms[site].Standing == sector.Quarantined || limit <= max(harmlessReports, looseTimes*perSecond[site])
	})
	if len(loose) == 0 {
		return nil
	}
	first := loose[0]
	return []string{fmt.Sprintf("sites that may send over %d times what they do: %d, such as %s, which sends %.0f reports a second and may send %d. "+
		"One that goes wrong could take much of a node's memory: lower their limits with `coastpic limits`",
		looseTimes, len(loose), first, perSecond[first], terms[first].Limits.Reports)}
}
