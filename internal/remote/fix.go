package remote

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
)

// fix is what is kept of a report. Its numbers are rounded, and its errors round, so that it packs well.
type fix struct {
	mmsi uint32
	// seat tells apart the vessels that share an MMSI.
	seat        uint8
	site, label string
	// The state is of fixMs, and was measured at seenMs. The site got it at timeMs.
	timeMs, fixMs, seenMs int64

	lat, lon, ve, vn, sigmaM, sigmaMps, existence float64
	headingDeg                                    api.Optional[float64]
	status                                        api.Optional[uint8]
	particulars                                   api.Particulars
}

// mostSeats bounds the vessels of one MMSI. Transponders that were never set up share a few, such as 111111111.
const mostSeats = 16

func fixOf(site string, timeMs int64, r *api.Report) fix {
	round := func(x, parts float64) float64 { return math.Round(x*parts)/parts + 0 }
	up := func(variance, parts float64) float64 { return (math.Floor(math.Sqrt(variance)*parts) + 2) / parts }
	f := fix{mmsi: r.MMSI, site: site, label: strings.Clone(r.Label), timeMs: timeMs, fixMs: r.FixMs, status: r.Status}
	f.seenMs = min(f.fixMs, cmp.Or(r.SeenMs, f.fixMs))
	f.lat, f.lon, f.ve, f.vn, f.existence = round(r.Lat, 1e6), round(r.Lon, 1e6), round(r.Ve, 100), round(r.Vn, 100), round(r.Existence, 1000)
	// No direction has more variance than the trace.
	f.sigmaM, f.sigmaMps = up(r.Cov[gaussian.EE]+r.Cov[gaussian.NN], 1), up(r.Cov[gaussian.UU]+r.Cov[gaussian.VV], 100)
	if r.HeadingDeg.Given {
		f.headingDeg = api.Some(math.Mod(round(r.HeadingDeg.Value, 10), 360))
	}
	if p := r.Particulars; p != nil {
		f.particulars = *p
		f.particulars.Name, f.particulars.CallSign = strings.Clone(p.Name), strings.Clone(p.CallSign)
		f.particulars.Destination = strings.Clone(p.Destination)
	}
	return f
}

// enter adds a fix to those of its MMSI, which are in order of seat and site. It replaces an older one of its vessel and site.
func enter(held []fix, f fix) []fix {
	held = slices.DeleteFunc(held, func(h fix) bool { return h.fixMs < f.timeMs-KeptMs })
	seat, taken := seatFor(held, &f)
	if f.seat = seat; taken {
		held = slices.DeleteFunc(held, func(h fix) bool { return h.seat == seat })
	}
	place, found := slices.BinarySearchFunc(held, f, func(a, b fix) int { return cmp.Or(cmp.Compare(a.seat, b.seat), cmp.Compare(a.site, b.site)) })
	if !found {
		return slices.Insert(held, place, f)
	}
	older, newer := held[place], f
	if cmp.Or(cmp.Compare(f.fixMs, older.fixMs), cmp.Compare(f.timeMs, older.timeMs)) < 0 {
		older, newer = newer, older
	}
	newer.particulars = cmp.Or(newer.particulars, older.particulars)
	held[place] = newer
	return held
}

// seatFor returns that of the nearest vessel which could have made a fix, or else a free one, or else takes the stalest.
func seatFor(held []fix, f *fix) (seat uint8, taken bool) {
	var newestMs [mostSeats]int64
	nearestM := math.Inf(1)
	for i := range held {
		h := &held[i]
		newestMs[h.seat] = max(newestMs[h.seat], h.fixMs)
		awayM := h.distanceM(f.lat, f.lon)
		if awayM < nearestM && awayM <= max(h.reachM(f.fixMs), f.reachM(h.fixMs)) {
			seat, nearestM = h.seat, awayM
		}
	}
	if !math.IsInf(nearestM, 1) {
		return seat, false
	}
	stalestMs := slices.Min(newestMs[:])
	return uint8(slices.Index(newestMs[:], stalestMs)), stalestMs != 0
}
