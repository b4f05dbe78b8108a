package recorded

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/reference"
)

// The Autoferry recording is a real radar and lidar, with three relays, and two boats whose satellite
// positions are known. Its sites are named radar-sN, lidar-sN and relay-K-sN, for scenario N.

// matchM is how near to a boat a track must be to be taken for it.
const matchM = 30

// boatsSecond is one line of the truth.
type boatsSecond struct {
	Scenario int         `json:"scenario"`
	TimeMs   int64       `json:"time_ms"`
	Boats    []api.State `json:"vessels"`
}

func (t trial) autoferry(folder string) error {
	t.paths.Coast, t.paths.Recording = filepath.Join(folder, "coast.json"), filepath.Join(folder, "recording.jsonl.gz")
	truths, err := readBoats(filepath.Join(folder, "truth.jsonl"))
	if err != nil {
		return err
	}
	arrivals, err := readAll[api.Arrival](t.paths.Recording)
	if err != nil {
		return err
	}
	revisions, err := t.pictures()
	for _, r := range revisions {
		scoreBoats(t.outcome, r, truths, arrivals)
	}
	return err
}

func readBoats(path string) (truths []boatsSecond, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		truths = append(truths, boatsSecond{})
		if err := json.Unmarshal([]byte(line), &truths[len(truths)-1]); err != nil {
			return nil, fmt.Errorf("line %d of %s: %w", len(truths), path, err)
		}
	}
	return truths, err
}

// scoreBoats holds the picture, and the radar's own tracks, against the same seconds of the same boats.
func scoreBoats(o *Outcome, r revision, truths []boatsSecond, arrivals []*api.Arrival) {
	ours, radar := newBoatTally(), newBoatTally()
	spells := map[boat]*spell{}
	for _, second := range truths {
		alone := func(sensor string) [][]*api.Track {
			return match(second.Boats, sensorTracks(r, arrivals, fmt.Sprintf("%s-s%d", sensor, second.Scenario), second.TimeMs))
		}
		shown, byRadar, byLidar := match(second.Boats, r.tracks[second.TimeMs]), alone("radar"), alone("lidar")
		for i, state := range second.Boats {
			b := boat{second.Scenario, i}
			if spells[b] == nil {
				spells[b], ours.names[b], radar.names[b] = &spell{}, &name{}, &name{}
			}
			due := spells[b].isDue(second.TimeMs, len(byRadar[i])+len(byLidar[i]) > 0)
			radar.count(b, state, second.TimeMs, due, byRadar[i])
			for _, defect := range ours.count(b, state, second.TimeMs, due, shown[i]) {
				o.note(r, defect, "boat %d of scenario %d at %d, at %.6f, %.6f%s", i, b.scenario, second.TimeMs, state.Lat, state.Lon, describe(shown[i]))
			}
		}
	}
	add := func(short, title string, unit score.Unit, value, limit float64) {
		o.Checks = append(o.Checks, score.Measure{Name: title, Short: short, Unit: unit}.Check(r.name, value, limit))
	}
	add("anees", "ANEES, position", score.Ratio, ours.anees(), 1)
	add("aneesX", "without the extent: ANEES, position", score.Ratio, ours.bareANEES(), 1)
	tooWide := score.Measure{Name: "without the extent: ANEES, from below", Short: "aneesLo", Unit: score.Ratio, AtLeast: true}
	o.Checks = append(o.Checks, tooWide.Check(r.name, ours.bareANEES(), 0.3))
	add("sigma", "without the extent: median sigma, m", score.Ratio, ours.sigmas.MedianM(), 15)
	add("missMore", "missed, beyond the radar alone", score.Share, ours.share(ours.missed)-radar.share(radar.missed), 0.01)
	add("dbl", "doubled", score.Share, ours.share(ours.doubled), 0.04)
	add("idsTimes", "changes of id / the radar's", score.Ratio, float64(ours.renamed)/float64(max(1, radar.renamed)), 2)
	add("miss", "missed", score.Share, ours.share(ours.missed), score.NoLimit)
	add("part", "listed as a part", score.Share, ours.share(ours.parts), 0.04)
	add("ids", "changes of id", score.Count, float64(ours.renamed), score.NoLimit)
	add("rmse", "RMSE, m", score.Ratio, ours.rmseM(), score.NoLimit)
	add("aneesR", "the radar alone: ANEES", score.Ratio, radar.anees(), score.NoLimit)
	add("missR", "the radar alone: missed", score.Share, radar.share(radar.missed), score.NoLimit)
	add("dblR", "the radar alone: doubled", score.Share, radar.share(radar.doubled), score.NoLimit)
	add("idsR", "the radar alone: changes of id", score.Count, float64(radar.renamed), score.NoLimit)
	add("rmseR", "the radar alone: RMSE, m", score.Ratio, radar.rmseM(), score.NoLimit)
}

// sensorTracks returns what one site alone would show: its newest scan, moved on at constant speed.
func sensorTracks(r revision, arrivals []*api.Arrival, site string, timeMs int64) (tracks []api.Track) {
	var newest api.Scan
	for _, a := range arrivals {
		if a.Scan.Site == site && r.knownMs(a) <= timeMs && a.Scan.TimeMs > newest.TimeMs {
			newest = a.Scan
		}
	}
	for _, report := range newest.Tracks {
		plane := reference.PlaneAt(report.State)
		moved, track := plane.Place(&report.State), api.Track{ID: report.Label, State: report.State}
		moved.Predict(float64(timeMs-newest.TimeMs)/1000, score.OracleNoise)
		track.Lat, track.Lon = plane.Locate(moved.Mean[0], moved.Mean[1])
		track.Cov[0], track.Cov[1], track.Cov[4] = moved.Cov[0][0], moved.Cov[0][1], moved.Cov[1][1]
		tracks = append(tracks, track)
	}
	return tracks
}

// match gives each boat its tracks, nearest first. Every boat may take one before any takes a second.
func match(boats []api.State, tracks []api.Track) [][]*api.Track {
	type pair struct {
		boat, track int
		apartM      float64
	}
	var pairs []pair
	for b := range boats {
		plane := reference.PlaneAt(boats[b])
		for t := range tracks {
			if apartM := math.Hypot(plane.OffsetM(tracks[t].Lat, tracks[t].Lon)); apartM <= matchM {
				pairs = append(pairs, pair{b, t, apartM})
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.apartM, b.apartM) })
	matched, taken := make([][]*api.Track, len(boats)), make([]bool, len(tracks))
	for _, most := range []int{1, len(tracks)} {
		for _, p := range pairs {
			if !taken[p.track] && len(matched[p.boat]) < most {
				matched[p.boat], taken[p.track] = append(matched[p.boat], &tracks[p.track]), true
			}
		}
	}
	return matched
}

type boat struct{ scenario, index int }

// boatTally counts boat-seconds, and sums over every matched track.
type boatTally struct {
	due, missed, doubled, parts, renamed   int
	tracks, nees, bareNEES, squaredErrorM2 float64
	sigmas                                 score.Lengths // without the extent
	names                                  map[boat]*name
}

func newBoatTally() *boatTally { return &boatTally{names: map[boat]*name{}, sigmas: score.Lengths{}} }

func (t *boatTally) count(b boat, truth api.State, timeMs int64, due bool, tracks []*api.Track) (defects []score.Defect) {
	plane := reference.PlaneAt(truth)
	for _, track := range tracks {
		offset := plane.Place(&track.State)
		nees, _ := offset.NEES()
		state := track.WithoutExtent()
		bare := plane.Place(&state)
		bareNEES, _ := bare.NEES()
		major, minor := bare.SigmasM()
		t.sigmas.Add(math.Sqrt(major * minor))
		t.bareNEES += bareNEES
		t.tracks++
		t.nees += nees
		t.squaredErrorM2 += offset.Mean[0]*offset.Mean[0] + offset.Mean[1]*offset.Mean[1]
		if nees > reference.ChiSquare99 {
			defects = append(defects, score.Overconfident)
		}
	}
	if !due {
		return defects
	}
	t.due++
	if len(tracks) == 0 {
		t.missed++
		defects = append(defects, score.Missed)
	}
	wholes := len(slices.DeleteFunc(slices.Clone(tracks), func(track *api.Track) bool { return track.PartOf != "" }))
	if t.parts += len(tracks) - wholes; wholes > 1 {
		t.doubled += wholes - 1
		defects = append(defects, score.Doubled)
	}
	if _, changed := t.names[b].follow(timeMs, tracks); changed {
		t.renamed++
		defects = append(defects, score.Renamed)
	}
	return defects
}

func (t *boatTally) share(count int) float64 { return float64(count) / float64(t.due) }
func (t *boatTally) anees() float64          { return t.nees / (2 * t.tracks) }
func (t *boatTally) bareANEES() float64      { return t.bareNEES / (2 * t.tracks) }
func (t *boatTally) rmseM() float64          { return math.Sqrt(t.squaredErrorM2 / t.tracks) }
