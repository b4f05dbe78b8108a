package promises

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
)

// traveller is a well reported vessel that the first region shows throughout, and which a test can move about.
func (s *story) traveller(wanted func(*api.Track) bool) string {
	last := s.find(s.layout.Regions[0].ID, s.run.StartMs+12_000, region.FinalRevision)
	for _, track := range s.picture(region.FinalRevision).Tracks {
		if wanted(&track) && len(track.Sources) > 3 && slices.ContainsFunc(last.Tracks, func(t api.Track) bool { return t.ID == track.ID }) {
			return track.ID
		}
	}
	panic("the story has no such vessel")
}

func anyTrack(*api.Track) bool { return true }

// edit changes a region's picture of a second of the story, on every node.
func (s *story) edit(regionIndex int, second int64, revision int, change func(*api.Picture)) {
	if p := s.find(s.layout.Regions[regionIndex].ID, s.run.StartMs+1000*second, revision); p != nil {
		s.pictures[slices.Index(s.pictures, p)] = altered(p, change)
	}
}

// remove takes a track out of the first region's picture.
func (s *story) remove(id string, second int64, revision int) (removed api.Track) {
	s.edit(0, second, revision, func(p *api.Picture) {
		at := slices.IndexFunc(p.Tracks, func(t api.Track) bool { return t.ID == id })
		removed = p.Tracks[at]
		p.Tracks = slices.Delete(p.Tracks, at, at+1)
	})
	return removed
}

// cross has a vessel leave the first region's pictures at the eleventh second, and come into the next one's a second later.
func cross(revision int, rename func(*api.Track)) func(*story) {
	return func(s *story) {
		id := s.traveller(anyTrack)
		s.remove(id, 11, revision)
		track := s.remove(id, 12, revision)
		rename(&track)
		s.edit(1, 12, revision, func(p *api.Picture) { p.Tracks = append(p.Tracks, track) })
	}
}

func sameID(*api.Track)    {}
func otherID(t *api.Track) { t.ID = "ANOTHER" }

// vanishAtSeam drops a vessel for a second, while it lies just inside its region.
func vanishAtSeam(s *story) {
	home := s.layout.Regions[0].Bounds
	id := s.traveller(anyTrack)
	for _, second := range []int64{10, 12} {
		s.edit(0, second, region.FinalRevision, func(p *api.Picture) {
			track := &p.Tracks[slices.IndexFunc(p.Tracks, func(t api.Track) bool { return t.ID == id })]
			track.Lat, track.Lon = home.North-0.0001, home.East-0.0001
		})
	}
	s.remove(id, 11, region.FinalRevision)
}

func (s *story) liesInland(t *api.Track) bool {
	return s.layout.Regions[0].Bounds.Widened(-2*seamM).Contains(t.Lat, t.Lon)
}

func vanishInland(s *story) { s.remove(s.traveller(s.liesInland), 11, region.FinalRevision) }

func rename(revision int, listed bool) func(*story) {
	return func(s *story) {
		id := s.traveller(anyTrack)
		for second := int64(12); second <= 24; second++ {
			s.edit(0, second, revision, func(p *api.Picture) {
				for i := range p.Tracks {
					if track := &p.Tracks[i]; track.ID == id {
						if otherID(track); listed {
							track.Was = []string{id}
						}
					}
				}
			})
		}
	}
}

func double(rename func(*api.Track)) func(*story) {
	return func(s *story) {
		track := s.find(s.layout.Regions[1].ID, s.picture(0).TimeMs, 0).Tracks[0]
		rename(&track)
		alter(0, func(p *api.Picture) { p.Tracks = append(p.Tracks, track) })(s)
	}
}

// withdrawWithoutCause leaves a vessel out of a final, and logs the settlement that does so.
func withdrawWithoutCause(s *story) {
	ids := map[string]tracking.ID{}
	for _, line := range s.seams[1] {
		for k := 0; line.Handover != nil && k < len(line.Handover.Tracks); k++ {
			ids[line.Handover.Tracks[k].ID.String()] = line.Handover.Tracks[k].ID
		}
	}
	id := s.traveller(func(t *api.Track) bool { return ids[t.ID] != 0 && s.liesInland(t) })
	s.remove(id, 11, region.FinalRevision)
	withdrawal := &region.Settlement{TimeMs: s.run.StartMs + 11_000, Withdrawn: []tracking.ID{ids[id]}}
	s.seams[0] = append(slices.Clone(s.seams[0]), seamLine{Settlement: withdrawal})
}

func loseAHandover(s *story) {
	s.seams[1] = slices.Clone(s.seams[1])
	at := slices.IndexFunc(s.seams[1], func(l seamLine) bool {
		return l.Handover != nil && l.Handover.To == 1 && l.Handover.TimeMs > s.run.StartMs+10_000
	})
	s.seams[1] = slices.Delete(s.seams[1], at, at+1)
}

func TestEachPlantedFlawIsCounted(t *testing.T) {
	perfect := perfectStory(t)
	before := perfect.clone().check(t).Counted
	flaws := map[Promise]func(*story){
		firstEachIDOnce: double(sameID), firstEachVesselOnce: double(otherID), firstNoneMissing: cross(0, sameID),
		firstRenamesOpenly: rename(0, false), finalRenamesOpenly: rename(region.FinalRevision, false), finalLosesNone: vanishInland,
		settledWithAll: withdrawWithoutCause, HandoversArrive: loseAHandover,
	}
	for i, row := range before {
		s := perfect.clone()
		flaws[row.Promise](s)
		result := s.check(t)
		if result.Counted[i].Broken != row.Broken+1 || result.finding(NoneMissing).Broken > 0 {
			t.Errorf("%q was broken %d times, and then once more:\n%s", row.Promise, row.Broken, Text(result))
		}
	}
	s := perfect.clone()
	rename(region.FinalRevision, true)(s)
	if after := s.check(t); !slices.EqualFunc(before, after.Counted, func(a, b Finding) bool { return a.Broken == b.Broken }) {
		t.Errorf("a change of id that `was` lists was counted:\n%s", Text(after))
	}
}

// Nothing is accepted for 4 s, as in an outage. The vessel's track may have ended, and be forming again.
func TestAVesselIsNotOwedAPlaceJustAfterASilence(t *testing.T) {
	s := perfectStory(t)
	for index, lines := range s.lines {
		s.lines[index] = slices.DeleteFunc(lines, func(l api.LoggedReport) bool {
			return l.TimeMs > s.run.StartMs+5000 && l.TimeMs < s.run.StartMs+9000
		})
	}
	cross(region.FinalRevision, sameID)(s)
	if result := s.check(t); result.finding(NoneMissing).Broken > 0 {
		t.Errorf("it was called missing:\n%s", Text(result))
	}
}

func TestALatePictureIsPutDownToItsKindOfConsole(t *testing.T) {
	perfect := perfectStory(t)
	for ordinary, want := range map[bool]string{true: "1 of 1 ordinary consoles", false: "1 of 1 consoles that read every revision"} {
		s := perfect.clone()
		s.ordinary, s.held = ordinary, s.picture(0)
		result := s.check(t)
		if text := Text(result); strings.Count(text, "missed pictures") != 1 || !strings.Contains(text, want+" missed pictures: 1 came late") ||
			costOf(result).OrdinaryMs > pictureWithinMs != ordinary {
			t.Errorf("it does not blame %s alone:\n%s", want, text)
		}
	}
}
