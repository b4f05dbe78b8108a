package world

import (
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/plane"
)

// launchFleet invents a sea, and the vessels of its strait, its open water and its harbours.
func (w *World) launchFleet(s scenario.Scenario) {
	berths := 0
	if s.Sea.Harbours > 0 {
		berths = int(s.Fleet.HarbourShare * float64(s.Fleet.Vessels))
	}
	w.Chart, w.Sea = plane.NewChart(s.Sea.Lat, s.Sea.Lon), newSea(s, berths)
	southWest, northEast := w.Sea.extent()
	corner := plane.Vector{X: s.Strait.LengthM / 2, Y: s.Strait.WidthM / 2}
	w.Bounds, w.Strait = boundsOf(w.Chart, southWest, northEast), boundsOf(w.Chart, corner.Times(-1), corner)

	y := shipyard{world: w, fleet: s.Fleet}
	for range s.Fleet.Anchored {
		y.anchorAtSea(span{-s.Sea.LengthM / 2, s.Sea.LengthM / 2})
	}
	const turningRoomM = 200
	strait := span{-corner.X + turningRoomM, corner.X - turningRoomM}
	for i := range s.Strait.Vessels {
		y.launchAtSea(strait, strait)
		if i < s.Strait.Latecomers {
			v, during := &w.vessels[len(w.vessels)-1], s.Strait.Filling
			v.helm = latecomer{v.helm, 1000*during.FromS + 1000*(during.UntilS-during.FromS)*int64(i)/int64(s.Strait.Latecomers)}
		}
	}
	sides := []span{{-s.Sea.LengthM / 2, -corner.X - turningRoomM}, {corner.X + turningRoomM, s.Sea.LengthM / 2}}
	for i := range s.Fleet.Vessels - berths {
		lane := span{-s.Sea.LengthM / 2, s.Sea.LengthM / 2}
		if s.Quiet != (scenario.Quiet{}) {
			lane = sides[i%2]
		}
		y.launchAtSea(sides[i%2], lane)
	}
	for i, h := range w.Sea.harbours {
		y.fill(h, (berths+i)/len(w.Sea.harbours))
	}
}

// latecomer is the helm of a vessel that does not exist until some time.
type latecomer struct {
	helm
	fromMs int64
}

func (l latecomer) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	motion, moored, exists = l.helm.steer(nowMs)
	return motion, moored, exists && nowMs >= l.fromMs
}

// shipyard adds vessels to a world.
type shipyard struct {
	world *World
	fleet scenario.Fleet
}

// launchAtSea adds a vessel that stays between the local eastings or, if it is a ship, the lane's.
func (y shipyard) launchAtSea(local, lane span) {
	random := y.world.nextStream()
	c, v := y.occupation(beat{y.world.Sea, local[0], local[1], random}, beat{y.world.Sea, lane[0], lane[1], random})
	p := newPilot(c, v, random)
	if random.Happens(y.fleet.WeavingShare) {
		p.weaveS = random.Between(30, 80)
	}
	if launched := y.world.add(p, c, y.fleet.DarkShare, random); launched.Hull != nil && p.mooredForS > 0 {
		y.world.dropAnchor(launched, p.motion.Position, random)
	}
}

// anchorAtSea adds a ship that broadcasts, and lies at anchor anywhere between two eastings.
func (y shipyard) anchorAtSea(within span) {
	random := y.world.nextStream()
	at := y.world.Sea.fairway(beat{y.world.Sea, within[0], within[1], random}.anywhere())
	ship := y.world.add(newPilot(cargo, anchored(at), random), cargo, 0, random)
	if ship.Hull != nil {
		y.world.dropAnchor(ship, at, random)
	}
}

func (y shipyard) occupation(b, through beat) (class, voyage) {
	if b.random.Happens(y.fleet.FastShare) {
		return fastCraft, b.roaming(span{900, longestLegM})
	}
	switch percent := b.random.IntN(100); {
	case percent < 30:
		return cargo, through.lane()
	case percent < 42:
		return tanker, through.lane()
	case percent < 52:
		return ferry, b.crossing()
	case percent < 74:
		return fishing, b.roaming(span{200, 900})
	case percent < 92:
		return yacht, b.roaming(span{300, 1200})
	}
	return cargo, anchored(b.sea.fairway(b.anywhere()))
}

// fill gives a harbour its vessels. Every sixth lies close beside the one before, and some are
// always away, which leaves about a quarter of the moored ones with a neighbour within 50 m.
func (y shipyard) fill(h harbour, vessels int) {
	var berth plane.Vector
	for i := range vessels {
		random := y.world.nextStream()
		if i%6 == 1 {
			berth = berth.Plus(random.Direction().Times(random.Between(15, 45)))
		} else {
			berth = h.centre.Plus(berthAt(i))
		}
		c := []class{yacht, yacht, fishing, fishing, tug}[random.IntN(5)]
		y.world.add(newPilot(c, y.world.Sea.outings(h, berth, random), random), c, y.fleet.DarkShare, random)
	}
}
