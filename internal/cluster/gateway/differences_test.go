package gateway

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/api/compact"
)

func TestDifferencesCountOnceHoweverTheyAreSentAgain(t *testing.T) {
	rounded := func(laterMs int64, lons ...float64) *api.Scan {
		scan := scanOf("west", lons...)
		scan.TimeMs += laterMs
		for k := range scan.Tracks {
			scan.Tracks[k], _ = compact.RoundReport(&scan.Tracks[k], scan.TimeMs)
		}
		return scan
	}
	g, second := freshGateway(), rounded(1000, -0.50012345, -0.40012345)
	first, base := compact.EncodePart(rounded(0, -0.5, -0.4), nil)
	differences, _ := compact.EncodePart(second, []*compact.Part{base})
	whole, _ := compact.EncodePart(second, nil)
	for _, c := range []struct {
		name   string
		body   []byte
		status int
		counts api.Counts
	}{
		{"without its base", differences, http.StatusPreconditionFailed, api.Counts{}},
		{"the base", first, http.StatusOK, api.Counts{Accepted: 2}},
		{"cut short", differences[:len(differences)-2], http.StatusBadRequest, api.Counts{}},
		{"with its base", differences, http.StatusOK, api.Counts{Accepted: 2}},
		{"again", differences, http.StatusOK, api.Counts{Duplicate: 2}},
		{"whole", whole, http.StatusOK, api.Counts{Duplicate: 2}},
	} {
		status, ack := send(t, g, "west", c.body, "Content-Type", "application/x-protobuf", "Content-Encoding", compact.PartEncoding)
		if status != c.status || ack.Counts != c.counts {
			t.Errorf("%s: %d %+v", c.name, status, ack)
		}
	}
	if _, ack := send(t, g, "west", second.AppendJSON(nil)); ack.Counts.Duplicate != 2 {
		t.Errorf("as JSON: %+v", ack)
	}
}

// BenchmarkUnpacking compares what a radar's scan of 430 targets costs a node to unpack, in each form.
func BenchmarkUnpacking(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	radar := func(timeMs int64) *api.Scan {
		scan := &api.Scan{Site: "radar", TimeMs: timeMs}
		for v := range 430 {
			noise, varianceM2 := random.NormFloat64, float64(300+v)*(1+random.Float64()/20)
			state := api.State{Lat: 50 + float64(v)/1e3 + noise()/1e4, Lon: noise() / 1e4, Ve: noise(), Vn: noise()}
			state.Cov = [10]float64{0: varianceM2, 1: varianceM2 / 3, 4: varianceM2, 7: 1, 9: 1}
			report, _ := compact.RoundReport(&api.Report{Label: strconv.Itoa(v), State: state, Existence: 0.99}, timeMs)
			scan.Tracks = append(scan.Tracks, report)
		}
		return scan
	}
	first, base := compact.EncodePart(radar(1000), nil)
	differences, _ := compact.EncodePart(radar(2000), []*compact.Part{base})
	whole, _ := radar(2000).AppendBinary(nil)
	packer, _ := zstd.NewWriter(nil)
	run := func(name string, unpack func(*buffer, []byte, int) error, bodies ...[]byte) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				body := &buffer{charge: &charge{site: newAllowance(1 << 20)}, node: new(atomic.Int64)}
				for _, packed := range bodies {
					if err := unpack(body, packed, 1<<20); err != nil {
						b.Fatal(err)
					}
					body.release()
				}
			}
		})
	}
	run("zstd", (*buffer).unzstd, packer.EncodeAll(whole, nil))
	run("with no base", (*buffer).restore, first)
	run("that and twenty with one", (*buffer).restore, append([][]byte{first}, slices.Repeat([][]byte{differences}, 20)...)...)
}
