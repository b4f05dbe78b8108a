package promises

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// traveller is a well reported vessel that the first region shows throughout, and which a test can move about.
func (s *story) traveller() string {
	last := s.find(s.layout.Regions[0].ID, s.run.StartMs+12_000, sector.FinalRevision)
	first := s.find(s.layout.Regions[0].ID, s.run.StartMs+1000, 0) // whose ids are not all the final's yet
	for _, track := range s.picture(sector.FinalRevision).Tracks {
		same := func(t api.Track) bool { return t.ID == track.ID }
		if len(track.Sources) > 3 && slices.ContainsFunc(last.Tracks, same) && slices.ContainsFunc(first.Tracks, same) {
			return track.ID
		}
	}
	panic("the story has no such vessel")
}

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

func sameID(*api.Track)    {}
func otherID(t *api.Track) { t.ID = "ANOTHER" }

func vanish(s *story) { s.remove(s.traveller(), 11, sector.FinalRevision) }

func rename(revision int, listed bool) func(*story) {
	return func(s *story) {
		id := s.traveller()
		for second := int64(13); second <= 24; second++ { // only an id that has been shown for 10 s counts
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

func TestEachPlantedFlawIsCounted(t *testing.T) {
	perfect := perfectStory(t)
	before := perfect.clone().check(t).Counted
	flaws := map[Promise]func(*story){
		firstRenamesOpenly: rename(0, false), finalRenamesOpenly: rename(sector.FinalRevision, false),
	}
	for i, row := range before {
		s := perfect.clone()
		flaws[row.Promise](s)
		result := s.check(t)
		if result.Counted[i].Broken != row.Broken+1 {
			t.Errorf("%q was broken %d times, and then once more:\n%s", row.Promise, row.Broken, Text(result))
		}
	}
	s := perfect.clone()
	rename(sector.FinalRevision, true)(s)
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
	before := s.clone().check(t).finding(NoneDropped).Broken
	vanish(s)
	if result := s.check(t); result.finding(NoneDropped).Broken != before {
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
