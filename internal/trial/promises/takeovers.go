package promises

// A takeover puts at risk what the lost centre acknowledged last, and what the other acknowledges until the first is back.
const beforeTakeoverMs, afterTakeoverMs = 20_000, 60_000

func (r *Result) judgeTakeovers(faults []Fault) {
	row := r.finding(TakeoversKeepAll)
	for _, fault := range faults {
		for _, second := range r.Timeline {
			if !fault.TakenOver || second.TimeMs < fault.FromMs-beforeTakeoverMs || second.TimeMs > fault.UntilMs+afterTakeoverMs {
				continue
			}
			row.Examined += second.Saved
			if second.Lost > 0 {
				row.breach("%d acknowledged reports of %d are lost, and %s was lost at %d", second.Lost, second.TimeMs, fault.Where, fault.FromMs)
			}
		}
	}
}
