package desk

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/marks"
	"coastpic/internal/sector"
)

// foundMarks are a sector's marks, as far as a question needs them.
type foundMarks struct {
	Counts     map[api.ActKind]int  `json:",omitempty"` // of all that stand
	Lists      []api.List           `json:",omitempty"`
	Manual     []api.ManualTrack    `json:",omitempty"`
	Classes    []foundClass         `json:",omitempty"`
	Identities map[string]api.Class `json:",omitempty"` // by the ids of the sector's tracks
}

type foundClass struct {
	api.Classing
	ShownMs int64 // when the sector last had its vessel
}

func summarise(o *marks.Overlay, wantsClass func(marks.Holder) bool) foundMarks {
	found, holders := foundMarks{Counts: map[api.ActKind]int{}}, o.Holders.ByAct()
	for _, m := range o.Standing {
		switch found.Counts[m.Kind]++; {
		case m.Kind == api.PutTrack:
			found.Manual = append(found.Manual, *m.Manual)
		case m.Kind == api.PutClass && wantsClass(holders[m.ID]):
			h := holders[m.ID]
			found.Classes = append(found.Classes, foundClass{api.Classing{Track: h.ID(), Identity: m.Identity, Signature: m.Signature()}, h.ShownMs})
		}
	}
	return found
}

func (f *findings) listMarks(cut *sector.Cut, memory *alerts.Memory, q question) (err error) {
	f.NewestOrder, f.NowMs = newestOrder(memory, alerts.Now), memory.TimeMs
	f.Marks, err = findMarks(cut, q)
	return err
}

func findMarks(cut *sector.Cut, q question) (foundMarks, error) {
	o, err := cut.Overlay()
	if err != nil || len(o.Standing) == 0 {
		return foundMarks{}, err
	}
	found := summarise(o, func(marks.Holder) bool { return q.Topic == marked })
	for _, m := range o.Standing.Of(api.PutList) {
		if list := *m.List; q.Topic == watchLists && (q.ID == "" || q.ID == list.ID) {
			list.MMSI, list.Written = append([]uint32{}, list.MMSI...), new(m.Signature())
			found.Lists = append(found.Lists, list)
		}
	}
	if q.Topic == marked {
		found.Identities = cut.Identities()
	}
	return found, nil
}

func marksOfTrack(cut *sector.Cut, id string) (foundMarks, error) {
	o, err := cut.Overlay()
	if err != nil || len(o.Standing) == 0 {
		return foundMarks{}, err
	}
	return summarise(o, func(h marks.Holder) bool { return slices.Contains(h.IDs, id) }), nil
}

// newestMarks returns those of a sector that lacks no act which another has.
func (s survey) newestMarks() foundMarks {
	return slices.MaxFunc(s.bySector, func(a, b findings) int { return cmp.Compare(a.NewestOrder, b.NewestOrder) }).Marks
}

// classes gives each once, as the sector that saw its vessel last has it.
func (s survey) classes() []api.Classing {
	found := joined(s, func(f findings) []foundClass { return f.Marks.Classes })
	slices.SortFunc(found, func(a, b foundClass) int { return cmp.Or(cmp.Compare(a.Act, b.Act), cmp.Compare(b.ShownMs, a.ShownMs)) })
	all := []api.Classing{}
	for _, c := range slices.CompactFunc(found, func(a, b foundClass) bool { return a.Act == b.Act }) {
		all = append(all, c.Classing)
	}
	return all
}

func (d *Desk) getMarks(w http.ResponseWriter, r *http.Request) {
	s, ok := d.poll(w, r, marked)
	if !ok {
		return
	}
	identities := map[string]api.Class{}
	for _, found := range s.bySector {
		maps.Copy(identities, found.Marks.Identities)
	}
	answerPoll(w, r, struct {
		Classes    []api.Classing       `json:"classes"`
		Manual     []api.ManualTrack    `json:"manual"`
		Identities map[string]api.Class `json:"identities"`
		gaps
	}{s.classes(), append([]api.ManualTrack{}, s.newestMarks().Manual...), identities, s.gaps})
}

func (d *Desk) getLists(w http.ResponseWriter, r *http.Request) {
	if s, ok := d.gather(w, r, about(watchLists, "")); ok {
		all := append([]api.List{}, s.newestMarks().Lists...)
		slices.SortFunc(all, func(a, b api.List) int { return cmp.Compare(a.ID, b.ID) })
		answerPoll(w, r, struct {
			Lists []api.List `json:"lists"`
			gaps
		}{all, s.gaps})
	}
}

func (d *Desk) getList(w http.ResponseWriter, r *http.Request) {
	s := d.survey(r, about(watchLists, r.PathValue("id")))
	if found := s.newestMarks().Lists; len(found) > 0 {
		answer.JSON(w, http.StatusOK, found[0])
	} else {
		s.notFound(w, "there is no list %.80q", r.PathValue("id"))
	}
}
