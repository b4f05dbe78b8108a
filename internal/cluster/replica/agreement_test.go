package replica

import "testing"

func TestReplicasAgreeOnlyOnTheNewestStepThatBothHaveComputed(t *testing.T) {
	// Each letter is the digest of one second's step.
	for _, c := range []struct {
		digests []string
		asked   string
		want    Agreement
	}{
		{[]string{"abc", "ab", "abcd"}, "0", Agreement{Agreeing: 3, TimeMs: 2000}},
		{[]string{"abx", "abc", "abc"}, "0", Agreement{Agreeing: 1, TimeMs: 3000}},
		{[]string{"abx", "abc", "abc"}, "a gateway", Agreement{Agreeing: 2, TimeMs: 3000}},
		{[]string{"", "abc", ""}, "0", Agreement{Agreeing: 1, TimeMs: 3000}},
		{[]string{"abx", "abc"}, "0", Agreement{Agreeing: 1, TimeMs: 3000, Tied: true}},
		{nil, "0", Agreement{}},
	} {
		var statuses []Status
		for node, letters := range c.digests {
			s := Status{Node: "012"[node : node+1], Phase: Current}
			for i, letter := range letters {
				s.Digests = append(s.Digests, Digest{TimeMs: 1000 * int64(i+1), Digest: string(letter)})
			}
			statuses = append(statuses, s)
		}
		if got := agreementOf(c.asked, statuses); got != c.want {
			t.Errorf("of %q, %s says %+v", c.digests, c.asked, got)
		}
	}
}
