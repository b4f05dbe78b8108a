package promises

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/trial/score/reference"
)

// checkAnswer holds an answer to what it must say whatever the logs hold. The scan's mutex is held.
func (r *record) checkAnswer(s *scan, sent *api.Scan, ack *api.Acknowledgement, unsaved map[string]api.Verdict, atMs int64) {
	var listed api.Acknowledgement
	for _, refused := range ack.Refused {
		listed.Add("", refused.Verdict, "")
	}
	listed.Counts.Accepted, listed.Counts.Duplicate = ack.Counts.Accepted, ack.Counts.Duplicate
	if listed.Counts != ack.Counts || ack.Counts.Total() != len(sent.Tracks) {
		s.wrongAnswer = fmt.Sprintf("the answer to %d reports of %v counts %+v, and lists %d", len(sent.Tracks), s, ack.Counts, len(ack.Refused))
	}
	for i := 0; i < len(sent.Tracks) && ack.Counts.Invalid > 0; i++ {
		track := &sent.Tracks[i]
		if unsaved[track.Label] == api.Invalid && r.sound(track) && s.find(track).sentMs > clockSlackMs-sector.FutureMs {
			s.soundRefusedMs = cmp.Or(s.soundRefusedMs, atMs)
		}
	}
}

// sound reports whether the contract gives no reason to call a report's values invalid.
func (r *record) sound(sent *api.Report) bool {
	cov := reference.FromTriangle(&sent.Cov)
	_, determinant := cov.Inverse() // 0 unless it is positive definite
	finite := !slices.ContainsFunc([]float64{sent.Ve, sent.Vn, sent.Existence, determinant}, func(x float64) bool { return math.IsNaN(x) || math.IsInf(x, 0) })
	return finite && determinant > 0 && r.layout.Coast.Bounds.Contains(sent.Lat, sent.Lon)
}
