package audit

import ("fmt";"os";"math")

var dbg = os.Getenv("AUDIT_AT")

func (e *examination) debug() {
	if dbg == "" || fmt.Sprint(e.TimeMs/1000%200) != dbg || e.next.Evidence == 0 { return }
	s := &e.next.Spread
	str := ""
	for _, p := range e.next.Peers {
		if b := p.Boast; b.Count > 10 && b.Count > 0.3*b.Compared && b.Shown < 0.45*b.Claimed { str += fmt.Sprintf(" [%d n%.0f %.2f x%.1f]", p.Number, b.Count, b.Shown/b.Claimed, math.Exp(b.LogRatio/b.Count)) }
	}
	sh := ""
	for _, p := range e.next.Peers { if p.Shares() { sh += fmt.Sprintf(" %d", p.Number) } }
	fmt.Fprintf(os.Stderr, "%2d rot=%v n=%d q=%.2f pos %.2f spd %.2f k=%.1f shares(%s)%s\n", e.site.Number, e.site.Rotates, len(e.samples), e.quarrel, s[0][0].Seen/s[0][0].Expected, s[1][0].Seen/s[1][0].Expected, e.next.Inflation, sh, str)
}
