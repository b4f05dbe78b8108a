package region

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// A report's home follows from its position, so one identity sent with two positions could be accepted
// in two regions. Identities are therefore claimed before they are logged, and a rival is sent to the
// region of the first claim. A claim only routes: every verdict is still a log's.

// Claim is the identities of a scan's parts, in their order.
type Claim struct {
	Site   string
	TimeMs int64
	Stakes []Stake
}

// Stake is one report of a claim.
type Stake struct {
	Key   tracking.Key
	Value uint32 // its fingerprint
	Home  uint32
}

// Objections gives, by their places in a claim, the reports that must be judged away from home, and where.
type Objections map[int]int

// ClaimOf returns the claim for some parts of one scan, of which there is at least one.
func ClaimOf(parts []Part) Claim {
	claim := Claim{Site: parts[0].Record.Scan.Site, TimeMs: parts[0].Record.Scan.TimeMs}
	for _, part := range parts {
		reports := part.Record.Scan.Tracks
		claim.Stakes = slices.Grow(claim.Stakes, len(reports))
		for i := range reports {
			claim.Stakes = append(claim.Stakes, Stake{tracking.KeyOf(reports[i].Label), reports[i].Fingerprint(), uint32(part.Region)})
		}
	}
	return claim
}

// MayHaveRivals reports whether a claim for the parts of a scan could meet an objection, where the
// regions given have logged all that was claimed before.
func MayHaveRivals(scan *api.Scan, parts []Part, regions []*Region) bool {
	if len(parts) == 0 {
		return false
	}
	if len(ledgersOf(Claim{Site: scan.Site, TimeMs: scan.TimeMs}, regions)) > 0 {
		return true
	}
	if len(parts) == 1 {
		return false
	}
	keys := make([]tracking.Key, len(scan.Tracks)) // in the scan's order, which is mostly sorted already
	for i := range keys {
		keys[i] = tracking.KeyOf(scan.Tracks[i].Label)
	}
	slices.Sort(keys)
	return len(slices.Compact(keys)) < len(keys)
}

// Redirect returns the parts with each report that was objected to moved to the region that must judge it.
func (o Objections) Redirect(parts []Part) []Part {
	if len(o) == 0 {
		return parts
	}
	scans, place := map[int]*api.Scan{}, 0
	for _, part := range parts {
		for _, report := range part.Record.Scan.Tracks {
			judge, objected := o[place]
			if place++; !objected {
				judge = part.Region
			}
			if scans[judge] == nil {
				scans[judge] = &api.Scan{Site: part.Record.Scan.Site, TimeMs: part.Record.Scan.TimeMs}
			}
			scans[judge].Tracks = append(scans[judge].Tracks, report)
		}
	}
	var redirected []Part
	for _, judge := range slices.Sorted(maps.Keys(scans)) {
		redirected = append(redirected, Part{Region: judge, Record: Record{Scan: scans[judge]}})
	}
	return redirected
}

// Register holds the first claim of each identity for as long as a log could accept it. After that the
// regions' ledgers are enough. It is safe on any goroutine.
type Register struct {
	// SlackMs is how far a log's clock may be from the one that Enter is given.
	SlackMs int64

	mutex   sync.Mutex
	seconds map[int64]map[scanID][]Stake // in order of key
}

// Open reports whether a log might accept a report of some time.
func (g *Register) Open(timeMs, nowMs int64) bool {
	return nowMs-LateAfterMs-g.SlackMs <= timeMs && timeMs <= nowMs+FutureMs+g.SlackMs
}

// Enter takes a claim, and objects to each report whose identity was claimed with other values in another
// region, or is in the ledger of one of the regions given. Those are in their slots, and may be nil.
func (g *Register) Enter(claim Claim, nowMs int64, regions []*Region) Objections {
	objections, ledgers := Objections{}, ledgersOf(claim, regions)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	id, second := scanID{claim.Site, claim.TimeMs}, claim.TimeMs/1000
	if second < g.oldestSecond(nowMs) {
		delete(g.seconds, second) // no newer claim may come to do it
	}
	known := g.seconds[second][id]
	var fresh []Stake
	for _, k := range inOrderOfKey(len(claim.Stakes), func(i int) tracking.Key { return claim.Stakes[i].Key }) {
		stake, first := claim.Stakes[k.place], findStake(known, k.key)
		if last := len(fresh) - 1; last >= 0 && fresh[last].Key == k.key {
			first = &fresh[last]
		}
		// A ledger goes first, since it may have been catching up when the claim was entered.
		judge, logged := ledgers.judge(stake)
		if !logged && first != nil {
			judge = first.meet(stake)
		} else if !logged {
			fresh = append(slices.Grow(fresh, len(claim.Stakes)-len(fresh)), stake)
		}
		if judge != int(stake.Home) {
			objections[k.place] = judge
		}
	}
	if len(fresh) > 0 && g.Open(claim.TimeMs, nowMs) {
		g.second(second, nowMs)[id] = merged(known, fresh)
	}
	return objections
}

// second returns the claims of one second. Making a new one forgets those that have closed.
func (g *Register) second(second, nowMs int64) map[scanID][]Stake {
	if g.seconds == nil {
		g.seconds = map[int64]map[scanID][]Stake{}
	}
	if g.seconds[second] == nil {
		maps.DeleteFunc(g.seconds, func(old int64, _ map[scanID][]Stake) bool { return old < g.oldestSecond(nowMs) })
		g.seconds[second] = map[scanID][]Stake{}
	}
	return g.seconds[second]
}

func (g *Register) oldestSecond(nowMs int64) int64 { return (nowMs - LateAfterMs - g.SlackMs) / 1000 }

// meet returns the region that must judge a later claim of the same identity.
func (first *Stake) meet(later Stake) (judge int) {
	switch {
	case first.Value == later.Value:
		// One report has two homes only if a gateway had not heard of a split. The newer region is right.
		first.Home = max(first.Home, later.Home)
		return int(later.Home)
	case first.Home == later.Home:
		first.Value = 0 // either may be accepted now, so the claim must not move
	}
	return int(first.Home)
}

func findStake(stakes []Stake, key tracking.Key) *Stake {
	if at, found := slices.BinarySearchFunc(stakes, key, func(s Stake, key tracking.Key) int { return cmp.Compare(s.Key, key) }); found {
		return &stakes[at]
	}
	return nil
}

func merged(known, fresh []Stake) []Stake {
	if len(known) == 0 {
		return fresh
	}
	all := slices.Concat(known, fresh)
	slices.SortFunc(all, func(a, b Stake) int { return cmp.Compare(a.Key, b.Key) })
	return all
}

// scanLedgers is what the regions that know of one scan have accepted of it.
type scanLedgers []scanLedger

type scanLedger struct {
	region int
	accepted
}

func ledgersOf(claim Claim, regions []*Region) (ledgers scanLedgers) {
	for index, r := range regions {
		if r == nil {
			continue
		}
		if a := r.ledger.accepted(claim.Site, claim.TimeMs); len(a.keys) > 0 {
			ledgers = append(ledgers, scanLedger{index, a})
		}
	}
	return ledgers
}

// judge returns a report's home, unless only another region knows that it is a conflict.
func (ledgers scanLedgers) judge(stake Stake) (judge int, logged bool) {
	judge = int(stake.Home)
	for _, l := range ledgers {
		if value, found := l.find(stake.Key); found && (value == stake.Value || l.region == int(stake.Home)) {
			return int(stake.Home), true
		} else if found {
			judge, logged = l.region, true
		}
	}
	return judge, logged
}
