package follow

import (
	"slices"
	"unsafe"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// Groups returns a vessel for each of a scene's groups.
func Groups(room *[]state.Vessel, before []*state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) []state.Vessel {
	*room = scratch.Emptied(*room, len(s.Groups)+len(s.Groups)/32) // with the echoes that may be detached
	vessels := (*room)[:len(before)]
	for g := len(before); g < len(s.Groups); g++ {
		v := state.NewVessel(now.TimeMs)
		if parent := s.Groups[g].Parent; parent != scene.None && int(parent) < len(before) && !isUsurped(before[parent], parent, s, now) {
			v.PasserBy = hadOnlyMet(&s.Groups[g], s)
			v.Parent, v.Bond, v.RestedMMSI = parent, before[parent].Bond, before[parent].RestedMMSI
		}
		vessels = append(vessels, v)
	}
	parallel.Each(len(before), 256, func(g int) {
		next := min(g+2, len(before)-1)
		prefetch.Value(before[next])
		prefetch.Value(&vessels[next])
		vessels[g] = *before[g]
	})
	sites.EachGroup(s, func(t *local.Track) {
		t.PrefetchTies()
		prefetch.Part(t.History, unsafe.Offsetof(local.History{}.Copying), unsafe.Offsetof(local.History{}.FormerKey))
		prefetch.Value(t.Report)
	}, func(g int) {
		const plenty = 4 // beyond which the exact number decides nothing, and need not be found every second
		findCopies(g, s, sites, now)
		if v, group := &vessels[g], &s.Groups[g]; v.Feeds < plenty || group.Voices < plenty || group.Standing != scene.Current || now.IsTurnOfGroup(g) {
			v.Feeds = s.Feeds(group)
		}
		vessels[g].Sightings, vessels[g].Latest = sightingsOf(&s.Groups[g], s), predict.LatestOf(&s.Groups[g], s, now.TimeMs)
		noteSeen(&vessels[g], &s.Groups[g], s)
		noteProven(&vessels[g], &s.Groups[g], s)
		TakeFix(&vessels[g].Fix, &s.Groups[g], s, sites, now)
		followOpening(&vessels[g], &s.Groups[g], s, sites, now)
		followCreep(&s.Groups[g], s, sites)
		followBroadcast(&vessels[g], &s.Groups[g], s, sites, before)
	})
	return vessels
}

// sightingsOf returns about how many feeds see a group for themselves.
func sightingsOf(g *scene.Group, s *scene.Scene) (sightings float64) {
	for _, i := range g.Members {
		if source := &s.Sources[i]; state.IsSighting(source) && (!source.Moving || g.MMSI == 0) {
			sightings += float64(source.Worth)
		}
	}
	return sightings
}

// TakeFix takes up the consensus of a group that has a newer report.
func TakeFix(f *state.Fix, g *scene.Group, s *scene.Scene, sites local.Sites, now *state.Moment) {
	if g.Standing == scene.Ended {
		return
	}
	ageMs, newest := int32(state.GoneKeptMs), (*scene.Source)(nil)
	for source := range s.Voices(g) {
		if source.AgeMs < ageMs {
			ageMs, newest = source.AgeMs, source
		}
	}
	if timeMs := now.TimeMs - int64(ageMs); timeMs > f.TimeMs {
		point := g.Point
		point.Advance(-float64(ageMs)/1000, g.Scale)
		lat, lon := now.Place(&point)
		*f = state.Fix{TimeMs: timeMs, Lat: lat, Lon: lon, Ve: g.Ve, Vn: g.Vn, VarianceM2: (g.Cov[gaussian.EE] + g.Cov[gaussian.NN]) / 2, SpeedVariance: (g.Cov[gaussian.UU] + g.Cov[gaussian.VV]) / 2}
		if newest != nil && ageMs > scan.SecondMs {
			setBack(f, sites.TrackOf(newest).Report, scan.SecondMs/float64(ageMs))
		}
	}
}

// setBack takes out the doubt that has grown since a late report, but for some share of its age. It grows with the square of that.
func setBack(f *state.Fix, report *scan.Reading, share float64) {
	then := func(grown, stated float64) float64 { return min(grown, stated+float64((grown-stated)*share*share)) }
	f.VarianceM2 = then(f.VarianceM2, float64((report.Cov[gaussian.EE]+report.Cov[gaussian.NN])/2))
	f.SpeedVariance = then(f.SpeedVariance, float64((report.Cov[gaussian.UU]+report.Cov[gaussian.VV])/2))
}

// noteSeen takes no doubted newcomer for a sighting of a lost ship. Such an echo keeps the ship shown, since it may be the next radar's.
func noteSeen(v *state.Vessel, g *scene.Group, s *scene.Scene) {
	if v.OnClutter = v.SeenMs != 0 && (v.OnClutter || g.Standing != scene.Ended) && associate.IsLostShip(s, g); v.OnClutter {
		return
	}
	for source := range s.Voices(g) {
		v.SeenMs = max(v.SeenMs, source.SoundMs)
	}
}

// hadOnlyMet reports whether a new group's echoes were only briefly in the one that they have left. A new track is vague enough to join a neighbour.
func hadOnlyMet(g *scene.Group, s *scene.Scene) bool {
	return !slices.ContainsFunc(g.Members, func(i int32) bool {
		return s.Sources[i].MMSI != 0 || s.Sources[i].FormerS*scan.SecondMs >= state.YoungMs
	})
}

// isUsurped reports whether a vessel is just back from being cut off, and its group is reported only by local tracks that it did not have
// before this step. Those that have left it have then drifted from nothing: strangers have taken their place.
func isUsurped(v *state.Vessel, g int32, s *scene.Scene, now *state.Moment) bool {
	stays := func(i int32) bool { return s.Sources[i].Former == g && s.Sources[i].Standing != scene.Ended }
	return now.TimeMs-v.BackMs < state.YoungMs && !slices.ContainsFunc(s.Groups[g].Members, stays)
}

func noteProven(v *state.Vessel, g *scene.Group, s *scene.Scene) {
	for source := range s.Voices(g) {
		v.NoteProof(source.ProvenMs, source.Surely)
	}
}
