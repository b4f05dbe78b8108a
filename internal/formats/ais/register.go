package ais

import (
	"slices"
	"strconv"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/fix"
)

const (
	// Particulars come every six minutes, so a vessel that is out of range for a while keeps its name.
	rememberMs = 3_600_000
	// A satellite may hear it again only after hours, and its fix is shown for this long.
	rememberUnorderedMs = 18 * 3_600_000
	// More MMSIs than the world's fleet has are a flood of forgeries. The register then starts afresh.
	mostVessels = 500_000
	// Transponders that were never set up share a few MMSIs, such as 111111111.
	mostHolders = 16
)

// register remembers what each MMSI has said, since positions and particulars come in separate messages.
type register struct {
	fix.Omissions
	// Unordered has each position stand alone, as it must if a vessel's come minutes or hours apart, and out of order.
	Unordered bool

	vessels    map[uint32]*vessel
	accuracies accuracy.Pending
	prunedMs   int64
	lastMs     int64 // of the last message
	nowMs      int64 // when that came, if its time must fit this clock; otherwise fix.Untimed
}

type vessel struct {
	particulars api.Particulars
	heardMs     int64
	holders     []holder      // the transponders that use this MMSI: nearly always one
	newest      *lonePosition // if the register is Unordered, and so keeps no holders
}

type lonePosition struct {
	position
	sentMs int64
}

// message is what a transponder has said, as it came by radio or as a row of a table.
type message interface {
	describe(*api.Particulars)
	hasPosition() bool
	position() (p position, known bool)
}

func (r *register) hear(mmsi uint32, message message, sentMs int64) (fixes []fix.Fix) {
	r.prune(min(sentMs, r.lastMs)) // so that one wrong time forgets nobody
	r.lastMs = sentMs
	v := r.vessels[mmsi]
	if v == nil {
		v = &vessel{}
		r.vessels[mmsi] = v
	}
	before := v.particulars
	v.heardMs = sentMs
	if v.newest != nil { // they come in any order
		v.heardMs = max(sentMs, v.newest.sentMs)
	}
	message.describe(&v.particulars)
	dropAbsurdSize(&v.particulars)
	p, known := message.position()
	if p.fused {
		p.stated, _ = r.accuracies.Take(accuracy.OfMMSI(mmsi))
	}
	if known {
		return r.hearPosition(v, mmsi, &p, sentMs)
	} else if message.hasPosition() {
		r.Omit(fix.NoPosition)
		if i, sole := v.soleHolder(sentMs); sole && sentMs >= v.holders[i].sentMs && v.holders[i].isInDistress(p.status) {
			v.holders[i].keepOn(p.status, sentMs)
			return v.heldFix(mmsi, i, sentMs)
		}
	}
	if v.newest != nil && v.particulars != before {
		return []fix.Fix{v.loneFix(mmsi, &v.newest.position, v.newest.sentMs)}
	}
	for i, h := range v.holders {
		if v.particulars != before && !h.mistimed && sentMs-h.sentMs < h.position.holdMs() {
			fixes = append(fixes, v.fix(mmsi, i))
		}
	}
	return fixes
}

func (r *register) holdersOf(mmsi uint32) []holder {
	if v := r.vessels[mmsi]; v != nil {
		return v.holders
	}
	return nil
}

// hearPosition returns the holder's newest fix. That is the one from before, while it holds, if this position is not a new one.
func (r *register) hearPosition(v *vessel, mmsi uint32, p *position, sentMs int64) []fix.Fix {
	if p.isGuess() {
		r.Omit(fix.Unmeasured)
		return nil
	}
	if r.Unordered {
		if v.newest == nil || sentMs >= v.newest.sentMs {
			v.newest = &lonePosition{*p, sentMs}
		}
		return []fix.Fix{v.loneFix(mmsi, p, sentMs)}
	}
	i := slices.IndexFunc(v.holders, func(h holder) bool { return h.hasPassed(p, sentMs) })
	passed := i >= 0
	if !passed {
		if f, astray := r.astray(v, mmsi, p, sentMs); astray {
			return []fix.Fix{f}
		}
		i = v.place(p, sentMs)
	} else if original := v.holders[i].earlier(p, sentMs); original != nil {
		original.copied = true
	}
	switch h := &v.holders[i]; {
	case passed || h.knowsBetter(p, sentMs):
		r.Omit(fix.Superseded)
	case h.isStuckAt(p):
		r.Omit(fix.Unmeasured)
		h.keepOn(p.status, sentMs)
	default:
		h.follow(*p, sentMs)
	}
	return v.heldFix(mmsi, i, sentMs)
}

func (v *vessel) heldFix(mmsi uint32, place int, sentMs int64) []fix.Fix {
	ends := v.endCall(mmsi, place)
	if f := v.fix(mmsi, place); sentMs-f.TimeMs < f.HoldMs {
		return append(ends, f)
	}
	return ends
}

// endCall makes a picture's ship hearsay again, and returns the end of the label that its alarm had. That label first
// tells of the recovery for a minute, or the cluster would keep the alarm as a second ship.
func (v *vessel) endCall(mmsi uint32, place int) []fix.Fix {
	const recoveredMs = 60_000
	h := &v.holders[place]
	if h.calledMs == 0 || !h.position.fused {
		return nil
	}
	f := v.fix(mmsi, place)
	if h.sentMs-h.calledMs < recoveredMs {
		return nil
	}
	f.Ends, f.MMSI, h.calledMs = true, 0, 0
	return []fix.Fix{f}
}

// soleHolder finds the sender of a message without a position, if only one can still be reckoned on.
func (v *vessel) soleHolder(sentMs int64) (place int, sole bool) {
	isRecent := func(h holder) bool { return !h.mistimed && sentMs-h.sentMs < longestWithoutFixMs }
	place = slices.IndexFunc(v.holders, isRecent)
	return place, place >= 0 && !slices.ContainsFunc(v.holders[place+1:], isRecent)
}

// astray returns the fix of a position that is stamped too far from now to be current. The caller refuses it, or sends it as a late one.
// Its holder does not learn of it, or a rightly stamped copy from another station would be passed over.
func (r *register) astray(v *vessel, mmsi uint32, p *position, sentMs int64) (f fix.Fix, astray bool) {
	if r.nowMs == fix.Untimed || r.nowMs == sentMs {
		return f, false
	}
	f = v.loneFix(mmsi, p, sentMs)
	return f, !f.IsCurrent(r.nowMs)
}

// loneFix is that of a position which no holder learns of.
func (v *vessel) loneFix(mmsi uint32, p *position, sentMs int64) fix.Fix {
	alone := vessel{particulars: v.particulars, holders: make([]holder, 1)}
	alone.holders[0].follow(*p, sentMs)
	return alone.fix(mmsi, 0)
}

// place finds the nearest holder that could have got to a position, or makes one. Under one label, two vessels
// would make one track that jumps, and the operator would never be told of the conflict.
func (v *vessel) place(p *position, sentMs int64) int {
	i := -1
	for k := range v.holders {
		if h := &v.holders[k]; h.couldReach(p, sentMs) && (i < 0 || h.distanceM(p) < v.holders[i].distanceM(p)) {
			i = k
		}
	}
	if i < 0 {
		i = min(len(v.holders), mostHolders-1)
		v.holders = append(v.holders[:i], holder{})
	}
	return i
}

func (v *vessel) fix(mmsi uint32, place int) fix.Fix {
	h := &v.holders[place]
	f := h.fix()
	if particulars := v.particulars; particulars != (api.Particulars{}) {
		f.Particulars = &particulars
	}
	f.MMSI, f.Label = mmsi, strconv.Itoa(int(mmsi))
	if h.position.aid && mmsi&misnumbered != 0 {
		f.MMSI, f.Label = 0, "aid-"+strconv.Itoa(int(mmsi&^misnumbered))
		f.Status = api.Some[uint8](undefinedStatus) // by which the cluster knows a broadcast that has no MMSI
	}
	if place > 0 {
		f.Label += "-" + strconv.Itoa(place+1)
	}
	// Hearsay can be left unread, and a call must not.
	if h.position.fused && (h.position.beacon || h.isInDistress(h.position.status)) {
		h.calledMs = h.sentMs
	}
	if h.position.fused && h.calledMs == 0 {
		f.Label = api.ViaAIS + f.Label
	}
	return f
}

func (r *register) prune(nowMs int64) {
	if r.vessels == nil || len(r.vessels) >= mostVessels {
		r.vessels = map[uint32]*vessel{}
	}
	if nowMs-r.prunedMs < rememberMs/10 {
		return
	}
	r.prunedMs = nowMs
	forMs := int64(rememberMs)
	if r.Unordered {
		forMs = rememberUnorderedMs
	}
	for mmsi, v := range r.vessels {
		if nowMs-v.heardMs > forMs {
			delete(r.vessels, mmsi)
		}
	}
}
