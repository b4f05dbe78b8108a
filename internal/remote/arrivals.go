package remote

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
)

// Arrivals returns the fixes of some of the second's scans, for history. Each is a track at the fix's own place, with the fix's time as
// SeenMs, and its vessel's id. It leaves out a copy of one that the register held already.
func (s *Sheet) Arrivals(scans []Scan, mark Mark) (tracks []api.Track) {
	if s == nil {
		return nil
	}
	for _, scan := range scans {
		for i := range scan.fixes {
			if t, news := s.arrival(&scan.fixes[i], mark); news {
				tracks = append(tracks, t)
			}
		}
	}
	// Replicas agree on this order, whichever of a second's scans each was given first.
	slices.SortFunc(tracks, func(a, b api.Track) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.SeenMs, b.SeenMs), cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon))
	})
	return slices.CompactFunc(tracks, func(a, b api.Track) bool { return a.ID == b.ID && a.SeenMs == b.SeenMs })
}

func (s *Sheet) arrival(f *fix, mark Mark) (t api.Track, news bool) {
	late := s.lateVessels(f.mmsi)
	if len(late) == 0 || s.view.bars(f.site) {
		return t, false
	}
	place := 0
	for i := range late {
		best, other := late[place].lead, late[i].lead
		if cmp.Or(compareTruth(other.fits(f), best.fits(f)), cmp.Compare(best.distanceM(f.lat, f.lon), other.distanceM(f.lat, f.lon))) > 0 {
			place = i
		}
	}
	v := &late[place]
	if slices.ContainsFunc(v.fixes, func(held fix) bool { return held.fixMs == f.fixMs && held.timeMs < f.timeMs }) {
		return t, false
	}
	t = api.Track{
		ID: v.ID, MMSI: f.mmsi, State: api.State{Lat: f.lat, Lon: f.lon, Ve: f.ve, Vn: f.vn}, Existence: f.existence, SeenMs: f.fixMs,
		HeadingDeg: f.headingDeg, Status: f.status, Particulars: v.detached().Particulars, Flags: v.Flags &^ api.Border, Witnesses: 1,
	}
	t.Cov[gaussian.EE], t.Cov[gaussian.NN], t.Cov[gaussian.UU], t.Cov[gaussian.VV] = square(f.sigmaM), square(f.sigmaM), square(f.sigmaMps), square(f.sigmaMps)
	var namesakes []string
	if n := s.apart[f.mmsi]; n != nil {
		namesakes = s.identify(&t, n, place)
	}
	mark(&t, namesakes)
	return t, true
}
