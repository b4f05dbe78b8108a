package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// onRadars has every radar report whatever a list then holds.
func (f *duty) onRadars(reports *[]string) {
	f.silent["ais"], f.silent["far-ais"] = true, true
	f.reports = func(_ string, second int) []api.Report { return parseReports(second, *reports...) }
}

func TestANoteCrossesAShadowOnlyIfThereIsNoDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		newcomers []string
		follows   bool
	}{
		"the same way":  {[]string{"2,e=5,n=20,ve=5"}, true},
		"the other way": {[]string{"2,e=1205,n=20,ve=-5"}, false},
		"two alike":     {[]string{"2,n=40,ve=5", "3,n=-40,ve=5"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, reports := newDuty(t), []string{"9,n=5000", "1,ve=5"}
			f.onRadars(&reports)
			f.run(30)
			dark := f.trackOf("a", "1")
			f.write(dark, "no lights")
			reports = reports[:1]
			f.run(90)
			reports = append(reports, c.newcomers...)
			f.run(20)
			want := dark.ID
			if c.follows {
				want = f.trackOf("a", "2").ID
			}
			found, _ := f.watch().Identify(dark.ID)
			if note, _ := f.watch().NoteOn(dark.ID, alerts.Now); found.ID != want || note.Track != want || note.Unconfirmed != c.follows {
				t.Errorf("%s is now %+v, with the note %+v; want %s", dark.ID, found, note, want)
			}
		})
	}
}
