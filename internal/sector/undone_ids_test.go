package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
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
	known.Bug(t, "S-47")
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
