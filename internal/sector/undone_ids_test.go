package sector_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

var labelPairs = [][2]string{{"1", "2"}, {"2", "1"}, {"7", "3"}, {"4", "9"}, {"5", "6"}, {"8", "11"}}

// twoVesselsApart has them sail 600 m apart for 30 s. A third radar may come to see the first.
func twoVesselsApart(t *testing.T, labels [2]string, thirdRadar bool) (f *duty, tracks [2]api.Track) {
	f = newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if site == "a" || site == "b" {
			return parseReports(second, labels[0]+",ve=3", labels[1]+",n=600,ve=3")
		}
		if site == "c" && thirdRadar && second > 40 {
			return parseReports(second, labels[0]+",ve=3")
		}
		return nil
	}
	f.run(30)
	for k, label := range labels {
		tracks[k] = f.trackOf("a", label)
	}
	return f, tracks
}

// Half of the first vessel is merged with the second, and both acts are undone.
func TestAnIDStaysWithItsVesselWhenASplitAndAMergeAreUndone(t *testing.T) {
	splitMergeAndUndo(t, false)
}

func TestAnIDStaysWithItsVesselThoughTheOtherComesToBeBetterSeenWhileTheyAreMerged(t *testing.T) {
	splitMergeAndUndo(t, true)
}

func splitMergeAndUndo(t *testing.T, thirdRadar bool) {
	for _, labels := range labelPairs {
		for _, site := range []string{"a", "b"} {
			for first := range 2 {
				f, before := twoVesselsApart(t, labels, thirdRadar)
				acts := []string{f.act(api.Split, api.Operation{Tracks: []api.Sighting{loggedSighting(before[0], "a"), loggedSighting(before[0], "b")}})}
				f.run(4)
				acts = append(acts, f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf(site, labels[0])), loggedSighting(before[1])}}))
				f.run(16)
				f.act(api.Undo, api.Operation{Undoes: acts[first]})
				f.run(3)
				f.act(api.Undo, api.Operation{Undoes: acts[1-first]})
				f.run(20)
				for k, track := range before {
					if found, _ := f.watch().Identify(track.ID); found.ID != f.trackOf("a", labels[k]).ID {
						t.Errorf("with the labels %v, site %s and act %d undone first, %s means %s, and the tracks are %v", labels, site, first, track.ID, found.ID, idsOf(f.live))
					}
				}
			}
		}
	}
}

// Both vessels pass from one radar to another while they are merged, so no label that the merge names is left.
func TestEachIDMeansItsOwnVesselAgainThoughAllItsLabelsChangedWhileItWasMerged(t *testing.T) {
	for _, labels := range labelPairs {
		for _, mergedS := range []int{45, 120, 700} {
			f := newDuty(t)
			f.reports = func(site string, second int) []api.Report {
				if site == "a" && second < 60 || site == "b" && second > 45 {
					return parseReports(second, labels[0]+",ve=3", labels[1]+",n=300,ve=3")
				}
				return nil
			}
			f.run(30)
			sides := []api.Sighting{loggedSighting(f.trackOf("a", labels[0])), loggedSighting(f.trackOf("a", labels[1]))}
			for k, side := range sides {
				f.act(api.PutNote, api.Operation{Text: side.ID, Tracks: sides[k : k+1]})
			}
			merge := f.act(api.Merge, api.Operation{Tracks: sides})
			f.run(mergedS)
			f.act(api.Undo, api.Operation{Undoes: merge})
			f.run(40)
			for k, side := range sides {
				now := f.trackOf("b", labels[k]).ID
				found, _ := f.watch().Identify(side.ID)
				if note, _ := f.watch().NoteOn(now, alerts.Now); found.ID != now || note.Text != side.ID {
					t.Errorf("after %d s, with the labels %v, %s is now %s. It means %s, and the note is %q", mergedS, labels, side.ID, now, found.ID, note.Text)
				}
			}
		}
	}
}

// These are among the 45 seeds in 900 that once failed.
func TestIDsAndNotesAreBackOnceRandomRulingsAreUndone(t *testing.T) {
	for _, seed := range []uint64{7, 70, 95, 158, 164, 227, 258, 307, 333, 465} {
		ruleAndUndoAtRandom(t, seed)
	}
}

// In each, a part of a vessel is split off, and the rest is merged with another vessel.
func TestIDsAndNotesAreBackOnceTheWorstRandomRulingsAreUndone(t *testing.T) {
	for _, seed := range []uint64{129, 248, 871} {
		ruleAndUndoAtRandom(t, seed)
	}
}

var rulingSeeds = flag.Uint64("ruling-seeds", 10, "how many rounds of random merges and splits to undo")

func TestIDsAndNotesAreBackOnceAnyRulingsAreUndone(t *testing.T) {
	for seed := range *rulingSeeds {
		ruleAndUndoAtRandom(t, seed)
	}
}

// ruleAndUndoAtRandom puts a note on each of three vessels, makes two or three merges and splits, and undoes them in any order.
func ruleAndUndoAtRandom(t *testing.T, seed uint64) {
	f, random := newDuty(t), rand.New(rand.NewPCG(seed, 1))
	speedMps, apartM := 3*random.IntN(3), 150<<random.IntN(3)
	broadcasts := [3]bool{random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(2) == 0}
	label := func(k int) string { return fmt.Sprint(seed, "x", k) }
	f.silent["c"], f.silent["far-ais"] = true, true
	f.reports = func(site string, second int) (reports []api.Report) {
		for k := range broadcasts {
			if text := fmt.Sprintf("%s,n=%d,ve=%d", label(k), k*apartM, speedMps); isRadar(site) {
				reports = append(reports, parseReports(second, text)...)
			} else if broadcasts[k] {
				reports = append(reports, parseReports(second, fmt.Sprint(text, ",mmsi=", 235000001+k))...)
			}
		}
		return reports
	}
	f.run(30)
	var ids, acts []string
	for k := range broadcasts {
		track := f.trackOf("a", label(k))
		seen := loggedSighting(track)
		seen.MMSI, seen.SeenMs, ids = track.MMSI, milliseconds(29), append(ids, track.ID)
		f.act(api.PutNote, api.Operation{Text: track.ID, Tracks: []api.Sighting{seen}})
	}
	f.run(1)
	for range 2 + random.IntN(2) {
		if kind, sides := randomRuling(random, f.live.LiveTracks()); sides != nil {
			acts = append(acts, f.act(kind, api.Operation{Tracks: sides}))
			f.run([]int{4, 4, 16}[random.IntN(3)])
		}
	}
	for _, k := range random.Perm(len(acts)) {
		f.act(api.Undo, api.Operation{Undoes: acts[k]})
		f.run(3 * random.IntN(2))
	}
	f.run(20)
	for k, id := range ids {
		now := f.trackOf("a", label(k)).ID
		found, _ := f.watch().Identify(id)
		if note, _ := f.watch().NoteOn(now, alerts.Now); found.ID != now || note.Text != id {
			t.Errorf("seed %d: %s is now %s. It means %s, and the note is %q", seed, id, now, found.ID, note.Text)
		}
	}
}

// randomRuling has no sides if it has chosen to split a track of one source.
func randomRuling(random *rand.Rand, tracks []api.Track) (api.ActKind, []api.Sighting) {
	order := random.Perm(len(tracks))
	first := loggedSighting(tracks[order[0]])
	if random.Float64() < 0.6 && len(tracks) > 1 {
		return api.Merge, []api.Sighting{first, loggedSighting(tracks[order[1]])}
	}
	reports := first.Reports
	if len(reports) < 2 {
		return api.Split, nil
	}
	random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
	cut := 1 + random.IntN(len(reports)-1)
	return api.Split, []api.Sighting{{ID: first.ID, Reports: reports[:cut]}, {ID: first.ID, Reports: reports[cut:]}}
}
