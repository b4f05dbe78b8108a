package ais

import (
	"math"
	"slices"
	"strconv"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

const (
	// Particulars come every six minutes, so a vessel that is out of range for a while keeps its name.
	rememberMs = 3_600_000
	// More MMSIs than the world's fleet has are a flood of forgeries. The register then starts afresh.
	mostVessels = 500_000
	// Transponders that were never set up share a few MMSIs, such as 111111111.
	mostHolders = 16
)

// register remembers what each MMSI has said, since positions and particulars come in separate messages.
type register struct {
	vessels  map[uint32]*vessel
	prunedMs int64
}

type vessel struct {
	hull    hull
	heardMs int64
	holders []holder // the transponders that use this MMSI: nearly always one
}

type holder struct {
	position position
	sentMs   int64
}

func (r *register) hear(message bits, sentMs int64) (fixes []fix.Fix) {
	r.prune(sentMs)
	mmsi := message.mmsi()
	v := r.vessels[mmsi]
	if v == nil {
		v = &vessel{}
		r.vessels[mmsi] = v
	}
	before := v.hull
	v.heardMs = sentMs
	message.describe(&v.hull)
	if p, known := message.position(); known {
		return []fix.Fix{v.fix(mmsi, v.place(holder{p, sentMs}))}
	}
	for i, h := range v.holders {
		if v.hull != before && sentMs-h.sentMs < h.position.holdMs() {
			fixes = append(fixes, v.fix(mmsi, i))
			fixes[len(fixes)-1].SentMs = sentMs
		}
	}
	return fixes
}

// place files a position under the holder that could have got there. Under one label, two vessels
// would make one track that jumps, and the operator would never be told of the conflict.
func (v *vessel) place(now holder) int {
	i := slices.IndexFunc(v.holders, now.within)
	if i < 0 && len(v.holders) < mostHolders {
		v.holders = append(v.holders, now)
		return len(v.holders) - 1
	}
	if i < 0 {
		i = mostHolders - 1
	}
	v.holders[i] = now
	return i
}

func (h holder) within(other holder) bool {
	const fastest, slackM = 40, 2000 // m/s; the slack covers half a minute of doubt about the time
	from, to := api.State{Lat: other.position.lat, Lon: other.position.lon}, api.State{Lat: h.position.lat, Lon: h.position.lon}
	return math.Hypot(fix.Offset(&from, &to)) < slackM+fastest*math.Abs(float64(h.sentMs-other.sentMs))/1000
}

func (v *vessel) fix(mmsi uint32, place int) fix.Fix {
	h := &v.holders[place]
	f := h.position.fix(h.sentMs, &v.hull)
	f.MMSI, f.Label = mmsi, strconv.Itoa(int(mmsi))
	if place > 0 {
		f.Label += "-" + strconv.Itoa(place+1)
	}
	return f
}

func (r *register) prune(nowMs int64) {
	if len(r.vessels) >= mostVessels {
		clear(r.vessels)
	}
	if nowMs-r.prunedMs < rememberMs/10 {
		return
	}
	r.prunedMs = nowMs
	for mmsi, v := range r.vessels {
		if nowMs-v.heardMs > rememberMs {
			delete(r.vessels, mmsi)
		}
	}
}
