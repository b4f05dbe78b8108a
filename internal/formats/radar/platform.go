package radar

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// ErrMoving refuses a radar whose targets would be measured from a place where it is not.
var ErrMoving = errors.New("the radar says that it is moving, or is not at --antenna: if it is on a ship, give --moving")

// A satellite receiver at rest wanders by less than the first two. It may stand some way from the radar, but not the third.
const leastKnots, wanderM, apartM = 2, 100, 1000

// A receiver gives a few bad fixes as it loses its satellites: fewer than these, and all within this time.
const sureAfterFixes, sureAfterMs = 10, 30_000

// A receiver that is quiet for this long has failed.
const lapseAfterMs = 30_000

// platform is what a radar's own-ship sentences say of it.
type platform struct {
	underWay, displaced claim
	placed              bool // it has stated a position since it last had no fix

	first     *api.State // of the positions that it has stated,
	firstType string     // in a sentence of this type,
	confirmed bool       // and whether the antenna or the next such sentence bears it out
}

// claim is that the radar moves. It holds all the evidence since a fix last denied that.
type claim struct {
	fixes           map[string]int // by type of sentence, since one fix may come in several
	firstMs, lastMs int64
	denied          bool // ever
	failed          bool // the receiver has had no fix since
}

func (c *claim) note(made bool, sentenceType string, nowMs int64) {
	if !made {
		*c = claim{denied: true}
		return
	}
	if c.fixes == nil {
		c.fixes = map[string]int{}
	}
	c.fixes[sentenceType]++
	c.firstMs, c.lastMs, c.failed = cmp.Or(c.firstMs, nowMs), cmp.Or(nowMs, c.lastMs), false
}

// isSure reports whether there is more to the claim than a failing receiver explains.
func (c *claim) isSure() bool {
	for _, fixes := range c.fixes {
		if fixes >= sureAfterFixes {
			return true
		}
	}
	return !c.denied || max(c.lastMs-c.firstMs, c.firstMs-c.lastMs) >= sureAfterMs
}

// stands is false for a claim that is not sure, while its receiver has failed.
func (c *claim) stands(nowMs int64) bool {
	failed := c.failed || c.lastMs != fix.Untimed && nowMs-c.lastMs > lapseAfterMs
	return c.fixes != nil && (c.isSure() || !failed)
}

// loseFix forgets a doubtful speed that came with a position. If the radar does move, its next position will show that.
func (p *platform) loseFix() {
	if p.placed && !p.underWay.isSure() {
		p.underWay = claim{denied: true}
	}
	p.underWay.failed, p.displaced.failed, p.placed = true, true, false
}

// ownShipLayout is where a sentence has its latitude and speed, or -1, and its statuses.
type ownShipLayout struct {
	position, speed int
	statuses        []int
}

var ownShipLayouts = map[string]ownShipLayout{
	"GLL": {0, -1, []int{5, 6}}, "GGA": {1, -1, []int{5}}, "GNS": {1, -1, []int{5}}, "RMC": {2, 6, []int{1, 11}}, "VTG": {-1, 4, []int{8}}, "OSD": {-1, 4, nil},
}

// saysNoFix is for a status that is void. An estimate still shows motion. GNS has a letter for each system of satellites.
func (l ownShipLayout) saysNoFix(s *nmea.Sentence) bool {
	return slices.ContainsFunc(l.statuses, func(place int) bool { return s.Field(place) != "" && strings.Trim(s.Field(place), "VN0") == "" })
}

// placeIn returns the position that a sentence states, or nil.
func (l ownShipLayout) placeIn(in *fields) *api.State {
	if l.position < 0 {
		return nil
	}
	at := &api.State{Lat: in.angle(l.position, 90, "N", "S"), Lon: in.angle(l.position+2, 180, "E", "W")}
	if in.err != nil || at.Lat == 0 && at.Lon == 0 {
		return nil
	}
	return at
}

// hear takes a sentence, if it is of the radar's own ship, and returns ErrMoving while that moves.
func (p *platform) hear(s *nmea.Sentence, antenna *api.State, nowMs int64) error {
	layout, ownShip := ownShipLayouts[s.Type]
	if !ownShip {
		return nil
	}
	if layout.saysNoFix(s) {
		p.loseFix()
		return p.refusal(nowMs)
	}
	in := &fields{Sentence: s}
	if at := layout.placeIn(in); at != nil {
		p.placed = true
		p.displaced.note(p.isAway(at, antenna, s.Type), s.Type, nowMs)
	}
	if layout.speed >= 0 && s.Field(layout.speed) != "" {
		p.underWay.note(in.required(layout.speed, "the speed", math.MaxFloat64) > leastKnots, s.Type, nowMs) // or km/h, in some OSDs
	}
	return p.refusal(nowMs)
}

func (p *platform) isAway(at, antenna *api.State, sentenceType string) bool {
	awayM := math.Hypot(fix.Offset(antenna, at))
	if !p.confirmed && (p.first == nil || sentenceType == p.firstType) {
		if p.confirmed = p.first != nil && math.Hypot(fix.Offset(p.first, at)) <= wanderM; !p.confirmed {
			p.first, p.firstType, p.confirmed = at, sentenceType, awayM <= wanderM
		}
	}
	return awayM > apartM || min(awayM, math.Hypot(fix.Offset(p.first, at))) > wanderM
}

func (p *platform) refusal(nowMs int64) error {
	if p.underWay.stands(nowMs) || p.displaced.stands(nowMs) {
		return ErrMoving
	}
	return nil
}
