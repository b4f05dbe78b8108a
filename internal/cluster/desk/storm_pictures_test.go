package desk

import (
	"fmt"
	"math"
	"strings"

	"coastpic/api"
	"coastpic/internal/sector"
)

var bordersEastM = []float64{0, -14_340, 14_340}

// Each of so many ferries sails to and fro over one of the three borders, in a lane of its own.
const ferries = 18

func ferryAt(k int, seconds float64) api.Report {
	const mps = 15
	reachM := []float64{600, 3000}[k%2]
	phase := seconds*mps/reachM + float64(k)
	return stormReport(fmt.Sprint("ferry", k), 0, bordersEastM[k%3]+reachM*math.Sin(phase), 10_000+600*float64(k), mps*math.Cos(phase))
}

// skiffsAt returns the craft that turn up beside a border, one every 4 s, and cross it slowly.
func skiffsAt(seconds float64) (reports []api.Report) {
	for k := max(0, int(seconds)/4-10); 4*k <= int(seconds); k++ {
		mps := []float64{2, -2}[k%2]
		eastM := bordersEastM[k%3] + mps*(seconds-float64(4*k+5*(k%7)))
		reports = append(reports, stormReport(fmt.Sprint("skiff", k), 0, eastM, -21_000+900*float64(k%5), mps))
	}
	return reports
}

func (s *storm) withFerries(scans []*api.Scan) []*api.Scan {
	reports := skiffsAt(s.seconds())
	for k := range ferries {
		reports = append(reports, ferryAt(k, s.seconds()))
	}
	for _, scan := range scans {
		if strings.HasPrefix(scan.Site, "radar") {
			scan.Tracks = append(scan.Tracks, reports...)
		}
	}
	return scans
}

func (s *storm) notePictures(index int, cuts []*sector.Cut) {
	for _, cut := range cuts {
		if s.pictures == nil || cut.Revision != 0 || cut.PassedOver() || len(cut.Tiles) != len(s.layout.Sectors[index].Regions) {
			continue
		}
		if s.pictures[cut.TimeMs] == nil {
			s.pictures[cut.TimeMs] = map[int][]api.Track{}
		}
		var tracks []api.Track
		for _, tile := range cut.Tiles {
			tracks = append(tracks, tile.Tracks()...)
		}
		s.pictures[cut.TimeMs][index] = tracks
	}
}

// missingForS is the longest that a ferry may be in no picture while every sector makes one: a title takes that long to lapse.
const missingForS = 8

func (s *storm) checkPictures() {
	var missingS [ferries]int
	for timeMs := int64(stageStartMs + 15_000); timeMs < s.clockMs-2000 && !s.Failed(); timeMs += 1000 {
		second, byLabel := (timeMs-stageStartMs)/1000, s.tracksByLabel(timeMs)
		for k := range ferries {
			switch _, shown := byLabel[fmt.Sprint("ferry", k)]; {
			case shown || len(s.pictures[timeMs]) < len(s.layout.At(timeMs).Sectors):
				missingS[k] = 0
			case missingS[k] == missingForS:
				s.Errorf("at %d s, ferry%d has been in no picture for over %d s", second, k, missingForS)
			default:
				missingS[k]++
			}
		}
	}
}

// tracksByLabel returns a sector that shows each label at a second, and fails if anything is wrongly shown twice.
func (s *storm) tracksByLabel(timeMs int64) map[string]int {
	second, shownBy, ids, unflagged := (timeMs-stageStartMs)/1000, map[string]int{}, map[string]int{}, map[api.Source]int{}
	for index := range s.members {
		for _, t := range s.pictures[timeMs][index] {
			if other, twice := ids[t.ID]; twice {
				s.Errorf("at %d s, %s has one id in sectors %d and %d", second, t.Sources[0].Label, other, index)
			}
			ids[t.ID] = index
			for _, source := range t.Sources {
				label := api.Source{Site: source.Site, Label: source.Label}
				if shownBy[label.Label] = index; t.Flags&api.Border != 0 {
					continue
				}
				if other, twice := unflagged[label]; twice && other != index {
					s.Errorf("at %d s, %s is unflagged in sectors %d and %d", second, label.Label, other, index)
				}
				unflagged[label] = index
			}
		}
	}
	return shownBy
}
