package catalogue

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

const stretchMs = 15_000

var replicas = []string{"a", "b", "c"}

// nth returns a stretch of ten records, counted from 0.
func nth(n int) Stretch {
	s := Stretch{StartMs: HourMs + int64(n)*stretchMs, First: uint64(10*n + 1), Last: uint64(10*n + 10), Final: HashOf([]byte("sound"))}
	if s.BeginMs, s.ClockMs = s.StartMs, s.StartMs+stretchMs-1; n > 0 {
		s.PreviousMs = s.StartMs - stretchMs
	}
	s.FinalMs = s.StartMs
	return s
}

func miscomputed(s Stretch) Stretch {
	s.Final = HashOf([]byte("faulty"))
	return s
}

// testLog applies its records as they come back from their bytes.
type testLog struct {
	*Catalogue
	records []Record
}

func newLog() *testLog {
	l := &testLog{Catalogue: new(Catalogue)}
	l.add(Record{Whole: &Catalogue{Next: 1, Surveys: 1}})
	return l
}

func (l *testLog) add(r Record) {
	if r.Replicas == nil {
		r.Replicas = replicas
	}
	r, err := Decode(r.Encode())
	if err != nil {
		panic(err)
	}
	l.records = append(l.records, r)
	l.Catalogue = l.Apply(uint64(len(l.records)), r)
}

func (l *testLog) store(s Stretch, computed bool, nodes ...string) {
	for _, node := range nodes {
		l.add(Record{Node: node, Stored: &Stored{Stretch: s, Computed: computed}})
	}
}

func TestAStretchIsListedOnceAMajorityStoreTheSameAndAllBeforeItAre(t *testing.T) {
	l := newLog()
	l.store(nth(1), true, "a", "b")
	l.store(nth(0), true, "a", "a", "a node that has left")
	if l.store(miscomputed(nth(0)), true, "b"); l.Count() > 0 || !l.AnyContested() {
		t.Fatalf("it lists %+v, of the offers %+v", l.Recent, l.Offers)
	}
	if l.store(nth(0), true, "c"); !slices.Equal(l.Recent, []Stretch{nth(0), nth(1)}) || l.Next != 21 || len(l.Offers)+len(l.Doubts)+len(l.Gaps) > 0 {
		t.Errorf("it is %+v", l.Catalogue)
	}
}

func TestAReplicaThatReplacesItsCopyCountsOnlyForTheNewOne(t *testing.T) {
	l := newLog()
	l.store(miscomputed(nth(0)), true, "a")
	l.store(nth(0), true, "a")
	if l.store(miscomputed(nth(0)), false, "b"); l.Count() > 0 {
		t.Errorf("it lists %+v, of which there is one copy", l.Recent)
	}
}

func TestAStretchIsUnverifiedUntilTwoReplicasHaveComputedIt(t *testing.T) {
	l := newLog()
	for n := range 4 {
		l.store(nth(n), true, "a")
		l.store(nth(n), false, "b")
	}
	check := func(node string, n int, agrees bool) { l.add(Record{Node: node, Checked: &Checked{nth(n), agrees}}) }
	check("a", 0, true)
	check("c", 1, true)
	check("b", 3, false)
	doubt := func(n int, disputedBy string) Doubt {
		return Doubt{FromMs: nth(n).StartMs, ToMs: nth(n).ClockMs, First: nth(n).First, Last: nth(n).Last, ComputedBy: "a", DisputedBy: disputedBy}
	}
	if want := []Doubt{doubt(0, ""), doubt(2, ""), doubt(3, "b")}; !slices.Equal(l.Doubts, want) {
		t.Fatalf("the doubts are %+v, and not %+v", l.Doubts, want)
	}
	if check("c", 3, true); len(l.Doubts) != 2 {
		t.Errorf("two of three agree, and the doubts are %+v", l.Doubts)
	}
}

func TestHistoryExpiresAsFarAsAMajorityHaveVotedButNeverAllOfIt(t *testing.T) {
	l := newLog()
	for n := range 5 {
		l.store(nth(n), true, "a", "b")
	}
	for _, vote := range []struct {
		node         string
		before, left int
	}{{"a", 99, 5}, {"b", 2, 3}, {"b", 1, 3}, {"c", 99, 1}} {
		if l.add(Record{Node: vote.node, ExpireMs: nth(vote.before).StartMs}); l.Count() != vote.left {
			t.Errorf("after %+v, %d are left", vote, l.Count())
		}
	}
}

func TestAReaderThatBeginsAnywhereBeforeTheLastRestatementHasTheSame(t *testing.T) {
	l, random := newLog(), rand.New(rand.NewPCG(1, 2))
	seen := []*Catalogue{l.Catalogue, l.Catalogue}
	for range 300 {
		switch node := replicas[random.IntN(3)]; random.IntN(4) {
		case 0:
			l.add(Record{Node: node, Whole: seen[len(seen)-1-random.IntN(2)]}) // half of them are overtaken
		case 1:
			l.add(Record{Node: node, ExpireMs: l.Newest().StartMs - 3*stretchMs})
		default:
			l.store(nth(int(l.Next/10)+random.IntN(2)), random.IntN(2) == 0, node)
		}
		seen = append(seen, l.Catalogue)
	}
	if l.Next < 100 || l.Restated < 250 {
		t.Fatalf("too little has happened: %+v", l.Catalogue)
	}
	for first := range l.Restated {
		late := new(Catalogue)
		for i, r := range l.records[first:] {
			late = late.Apply(first+uint64(i)+1, r)
		}
		if !reflect.DeepEqual(late, l.Catalogue) {
			t.Fatalf("from record %d it has %+v, and not %+v", first+1, late, l.Catalogue)
		}
	}
}

func TestAMonthIsListedInUnderAHundredKilobytesAndNamesItsGaps(t *testing.T) {
	const month = 30*24*HourMs/stretchMs - 1
	var past []Stretch
	for n := range month {
		s := nth(n)
		s.Records, s.PreviousRecords, s.Rules = s.ID(), s.ID(), s.ID()
		past = append(past, s)
	}
	past = slices.Replace(past, 1000, 1010, Stretch{StartMs: nth(1009).StartMs})
	c := &Catalogue{Recent: []Stretch{nth(month)}}
	if !c.SetPast(past, nth(month)) || c.Count() != month-8 || !slices.Equal(c.Gaps, []Gap{{FromMs: nth(1000).StartMs, ToMs: nth(1009).ClockMs}}) {
		t.Errorf("it lists %d, with the gaps %+v", c.Count(), c.Gaps)
	}
	if size := len(Record{Whole: c}.Encode()); size > 100_000 {
		t.Errorf("it takes %d bytes", size)
	} else {
		t.Log(size, "bytes")
	}
}

func TestAnIndexIsReadBackOnlyIfItIsTheFileThatIsNamed(t *testing.T) {
	odd := Stretch{1, 2, 3, 4, 5, 6, true, Hash{7}, Hash{8}, Hash{9}, 10, Hash{11}}
	index := Index{Stretches: []Stretch{odd, nth(1)}, Vessels: []byte("vessels")}
	h, file := index.Encode()
	if got, err := h.Decode(file); err != nil || !reflect.DeepEqual(got, index) {
		t.Errorf("it reads as %+v, %v", got, err)
	}
	if _, err := h.Decode(file[:len(file)-1]); err == nil {
		t.Error("one that is cut short is read")
	}
}
