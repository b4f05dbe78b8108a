package recorded

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/site"
)

// agent is one of three site agents that hear the same broadcasts, each in its own imperfect way.
type agent struct {
	site        string
	loss        float64 // the share of sentences that its receiver does not hear
	feedDelayMs int64   // from the receiver to the agent, which stamps the sentence
	linkDelayMs int64   // from the agent to the log, with up to a second more at random
}

var agents = []agent{{"ais-near", 0.05, 0, 50}, {"ais-middle", 0.2, 700, 2000}, {"ais-far", 0.4, 1800, 6000}}

// relay passes the sentences through the site agent's own code, and returns the scans in order of arrival.
func relay(ctx context.Context, sentences []sentence, seed uint64) (arrivals []*api.Arrival, err error) {
	// An agent aligns a recording by its first fix, so all must hear the same one at the same time.
	reader := ais.NewReader(false)
	first := slices.IndexFunc(sentences, func(s sentence) bool {
		fixes, _ := reader.Read([]byte(s.text), s.heardMs)
		return len(fixes) > 0
	})
	if first < 0 {
		return nil, fmt.Errorf("none of its %d sentences is a position", len(sentences))
	}
	for i, a := range agents {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		heard := stamp(nil, sentences[first], 0)
		for _, s := range sentences[first+1:] {
			if random.Float64() >= a.loss {
				heard = stamp(heard, s, a.feedDelayMs)
			}
		}
		scans, err := site.Scans(ctx, a.site, site.AIS(false), bytes.NewReader(heard), sentences[first].heardMs/1000*1000)
		if err != nil {
			return nil, err
		}
		for _, scan := range scans {
			arrivals = append(arrivals, &api.Arrival{ReceivedMs: scan.TimeMs + a.linkDelayMs + random.Int64N(1000), Scan: scan})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b *api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	return arrivals, nil
}

// stamp appends a sentence under a tag block that says when it came.
func stamp(b []byte, s sentence, delayMs int64) []byte {
	tag := fmt.Sprint("c:", s.heardMs+delayMs)
	return fmt.Appendf(b, "\\%s*%02X\\%s\n", tag, nmea.Checksum([]byte(tag)), s.text)
}
