package score

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// Remote tracks are scored apart, and by MMSI. They have no oracle, and their errors of kilometres would swamp the others'.

// Remote is the score of the vessels that have had a late fix, in revision 0. Its counts are of vessel-seconds.
type Remote struct {
	Due     int `json:"due"`
	Missed  int `json:"missed"`  // no track, live or remote, has its MMSI
	Doubled int `json:"doubled"` // it has a remote track, and another
	Shown   int `json:"shown"`   // it has a remote track
	Inside  int `json:"inside"`  // of those, within the 99% ellipse
	Beyond  int `json:"beyond"`  // and outside the bound
	// Entered counts the times that a remote vessel became a live one, and Renamed those in which it then had another id.
	Entered int `json:"entered"`
	Renamed int `json:"renamed"`
	// OverReach has, under way, the 99% ellipse's area in hundredths of that of the water which the vessel could have reached
	// at the highest speed that it has made so far. AcrossM has, at anchor, the ellipse's length.
	OverReach Lengths `json:"median_percent_of_reach"`
	AcrossM   Lengths `json:"median_across_m"`
}

func (r *Remote) merge(other *Remote) {
	r.Due, r.Missed, r.Doubled, r.Shown = r.Due+other.Due, r.Missed+other.Missed, r.Doubled+other.Doubled, r.Shown+other.Shown
	r.Inside, r.Beyond, r.Entered, r.Renamed = r.Inside+other.Inside, r.Beyond+other.Beyond, r.Entered+other.Entered, r.Renamed+other.Renamed
	r.OverReach.merge(other.OverReach)
	r.AcrossM.merge(other.AcrossM)
}

func newRemote() *Remote { return &Remote{OverReach: Lengths{}, AcrossM: Lengths{}} }

func (r *Remote) checks() []Check {
	check := func(name, short string, unit Unit, atLeast bool, value, limit float64, count int) Check {
		return Measure{name, short, unit, atLeast}.Check("", value, limit).ifAny(count)
	}
	return []Check{
		check("remote: missed", "missR", Share, false, share(r.Missed, r.Due), 0.001, r.Due),
		check("remote: doubled", "dblR", Share, false, share(r.Doubled, r.Due), 0.001, r.Due),
		check("remote: inside the 99% ellipse", "inR", Share, true, share(r.Inside, r.Shown), 0.985, r.Shown),
		check("remote: outside the bound", "boundR", Count, false, float64(r.Beyond), 0, r.Shown),
		check("remote: under way, median area over the reach's", "areaR", Ratio, false, r.OverReach.MedianM()/100, NoLimit, len(r.OverReach)),
		check("remote: at anchor, median metres across", "stillR", Count, false, r.AcrossM.MedianM(), NoLimit, len(r.AcrossM)),
		check("remote: another id on entering cover", "idsR", Share, false, share(r.Renamed, r.Entered), NoLimit, r.Entered),
	}
}

// remoteGrader scores them. A nil one is for a coast without a remote site.
type remoteGrader struct {
	result  *Remote
	sites   map[string]bool
	vessels map[uint32]*remoteVessel // by MMSI
	// pictures has revision 0 of the seconds that are still to be scored, by region.
	pictures map[int64]map[string]*api.Picture
}

type remoteVessel struct {
	savedMs    int64 // when its first fix was; 0 until then
	fastestMps float64
	remoteID   string // if it was last shown as remote
}

func newRemoteGrader(sites []coast.Site) *remoteGrader {
	g := &remoteGrader{newRemote(), map[string]bool{}, map[uint32]*remoteVessel{}, map[int64]map[string]*api.Picture{}}
	for _, site := range sites {
		if site.Kind == coast.Remote {
			g.sites[site.ID] = true
		}
	}
	if len(g.sites) == 0 {
		return nil
	}
	return g
}

func (g *remoteGrader) vessel(mmsi uint32) *remoteVessel {
	if g.vessels[mmsi] == nil {
		g.vessels[mmsi] = new(remoteVessel)
	}
	return g.vessels[mmsi]
}

func (g *remoteGrader) save(arrival *api.Arrival, ack *api.Acknowledgement) {
	if ack.Counts.Accepted == 0 {
		return
	}
	for _, fix := range arrival.Scan.Tracks {
		if !slices.ContainsFunc(ack.Refused, func(r api.Refusal) bool { return r.Label == fix.Label }) {
			v := g.vessel(fix.MMSI)
			v.savedMs = cmp.Or(v.savedMs, max(arrival.ReceivedMs, arrival.Scan.TimeMs))
		}
	}
}

// keep returns the picture as it would be without late fixes.
func (g *remoteGrader) keep(picture *api.Picture) *api.Picture {
	if g == nil {
		return picture
	}
	if picture.Revision == 0 {
		if g.pictures[picture.TimeMs] == nil {
			g.pictures[picture.TimeMs] = map[string]*api.Picture{}
		}
		g.pictures[picture.TimeMs][picture.Region] = picture
	}
	near := *picture
	near.Tracks = nil
	for _, t := range picture.Tracks {
		if t.Flags&api.Remote == 0 {
			t.Sources = slices.DeleteFunc(slices.Clone(t.Sources), func(s api.Source) bool { return g.sites[s.Site] && s.Weight == 0 })
			near.Tracks = append(near.Tracks, t)
		}
	}
	return &near
}

func (g *remoteGrader) grade(second *truth.Second, counts bool) {
	const dueAfterMs = 2000 // for the mail to other sectors
	if g == nil {
		return
	}
	tracks := map[uint32][]*api.Track{}
	for picture := range maps.Values(g.pictures[second.TimeMs]) {
		for t := range picture.EachTrack {
			tracks[t.MMSI] = append(tracks[t.MMSI], t)
		}
	}
	maps.DeleteFunc(g.pictures, func(timeMs int64, _ map[string]*api.Picture) bool { return timeMs <= second.TimeMs })
	for i := range second.Vessels {
		state := &second.Vessels[i]
		if state.MMSI == 0 || state.Strata&falseBroadcasts != 0 {
			continue
		}
		v := g.vessel(state.MMSI)
		v.fastestMps = max(v.fastestMps, math.Hypot(state.Ve, state.Vn))
		if counts && v.savedMs != 0 && second.TimeMs >= v.savedMs+dueAfterMs {
			g.result.count(v, state, tracks[state.MMSI], second.TimeMs)
		}
	}
}

func (r *Remote) count(v *remoteVessel, state *truth.Vessel, tracks []*api.Track, timeMs int64) {
	const underWayMps = 1
	r.Due++
	place := slices.IndexFunc(tracks, func(t *api.Track) bool { return t.Flags&api.Remote != 0 })
	switch {
	case len(tracks) == 0:
		r.Missed++
		return
	case place < 0 && v.remoteID != "":
		r.Entered++
		r.Renamed += oneIf(!slices.ContainsFunc(tracks, func(t *api.Track) bool { return t.ID == v.remoteID }))
		v.remoteID = ""
		return
	case place < 0:
		return
	}
	t, plane := tracks[place], reference.PlaneAt(api.State{Lat: state.Lat, Lon: state.Lon})
	placed := plane.Place(&t.State)
	nees, _ := placed.NEES()
	v.remoteID = t.ID
	r.Shown++
	r.Doubled += oneIf(len(tracks) > 1)
	r.Inside += oneIf(nees <= reference.ChiSquare99)
	r.Beyond += oneIf(math.Hypot(placed.Mean[0], placed.Mean[1]) > t.BoundM)
	if reachM := v.fastestMps * float64(timeMs-t.SeenMs) / 1000; math.Hypot(t.Ve, t.Vn) >= underWayMps && reachM > 0 {
		r.OverReach.Add(100 * placed.AreaM2() / (math.Pi * reachM * reachM))
	} else if state.Strata.Has(truth.Moored) {
		majorM, _ := placed.SigmasM()
		r.AcrossM.Add(2 * math.Sqrt(reference.ChiSquare99) * majorM)
	}
}
