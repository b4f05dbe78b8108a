package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/identity"
)

func (f *duty) mergeLabels(first, second string) (act string) {
	f.Helper()
	return f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", first)), loggedSighting(f.trackOf("a", second))}})
}

// undoMergeOfRenamedCraft has a dark craft with a note come out of a shadow under a new id. It is then merged with a ship for a while.
func undoMergeOfRenamedCraft(t *testing.T, meanwhile func(f *duty, reports *[]string)) {
	f, reports := newDuty(t), []string{"9,n=600,ve=5", "1,ve=5"}
	f.onRadars(&reports)
	f.run(30)
	f.write(f.trackOf("a", "1"), "no lights")
	reports = reports[:1]
	f.run(90)
	reports = append(reports, "2,e=5,n=20,ve=5")
	f.run(20)
	merge := f.mergeLabels("9", "2")
	f.run(15)
	meanwhile(f, &reports)
	f.run(15)
	f.act(api.Undo, api.Operation{Undoes: merge})
	f.run(15)
	if notes, craft := f.watch().Notes(alerts.Now), f.trackOf("a", "2").ID; len(notes) != 1 || notes[0].Track != craft {
		t.Errorf("the craft is %s and the ship %s, and the notes are %+v", craft, f.trackOf("a", "9").ID, notes)
	}
}

func TestARenamedCraftGetsItsNoteBackFromAMerge(t *testing.T) {
	undoMergeOfRenamedCraft(t, func(*duty, *[]string) {})
}

func TestARenamedCraftGetsItsNoteBackFromAMergeUnderNewRules(t *testing.T) {
	undoMergeOfRenamedCraft(t, func(f *duty, _ *[]string) { f.upgrade() })
}

func TestARenamedCraftGetsItsNoteBackFromAMergeAfterASkip(t *testing.T) {
	undoMergeOfRenamedCraft(t, func(f *duty, _ *[]string) { f.act(api.Skip, api.Operation{}) })
}

func TestARenamedCraftGetsItsNoteBackFromAShipThatHasTakenInManyPieces(t *testing.T) {
	undoMergeOfRenamedCraft(t, func(f *duty, reports *[]string) {
		for piece := range identity.MostFormerIDs {
			label := fmt.Sprint(100 + piece)
			*reports = append(*reports, label+",n=1100,ve=5")
			f.run(6)
			f.mergeLabels("9", label)
			f.run(2)
			*reports = (*reports)[:2]
			f.run(20)
		}
	})
}
