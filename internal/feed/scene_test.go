package feed

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestScenesThroughAStraggleAndAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, pictures, scenes := time.Now(), make(chan *api.Picture), newLatest[*scene]()
		lists := make(chan []string)
		scenes.set(&scene{blind: true})
		go newStage([]string{"r01", "r02"}, &coast.Bounds{West: 179, South: -1, East: -179, North: 1}).run(t.Context(), pictures, lists, scenes.set)
		cut := func(region string, second int64, ids ...string) {
			time.Sleep(time.Until(start.Add(time.Duration(second) * time.Second)))
			picture := &api.Picture{Region: region, TimeMs: start.UnixMilli() + 1000*second, Tracks: []api.Track{{ID: "outside"}}}
			for _, id := range ids {
				picture.Tracks = append(picture.Tracks, api.Track{ID: id, State: api.State{Lon: 180}})
			}
			pictures <- picture
		}
		expect := func(after time.Duration, want string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			s, _ := scenes.get()
			got := ""
			for _, track := range s.sightings {
				got += fmt.Sprint(track.ID, (track.timeMs-start.UnixMilli())/1000, " ")
			}
			answer := httptest.NewRecorder()
			(&mapLayer{scenes: scenes, meter: newMetrics().meter("")}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
			if got += fmt.Sprint(s.missing, answer.Code); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		cut("r01", 1, "A")
		expect(0, "[] 503") // not a scene for each region as it first arrives
		cut("r02", 1, "B", "C")
		expect(0, "A1 B1 C1 [] 200")
		cut("r01", 2, "A", "B") // B has crossed the seam, and r02 is late
		expect(0, "A1 B1 C1 [] 200")
		expect(stragglerWait, "A2 B2 C1 [] 200")
		cut("r01", 7, "A")
		expect(stragglerWait, "A7 [r02] 200")
		expect(7*time.Second, "[r01 r02] 503")
		lists <- []string{"r01", "r03"} // a split has given r02's part of the box to r03
		cut("r01", 16, "A")
		expect(stragglerWait, "A16 [r03] 200")
		cut("r03", 16, "B")
		expect(0, "A16 B16 [] 200")
	})
}
