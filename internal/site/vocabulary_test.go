package site

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
)

func TestOnlyAClusterThatUnderstandsThemIsSentARadarsAISSafetyTextsAndStatuses(t *testing.T) {
	var vocabulary, received atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var scan api.Scan
		if err := scan.UnmarshalBinary(body); err != nil {
			t.Error(err)
		}
		received.Add(int64(len(scan.Tracks) + len(scan.Calls)))
		_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: len(scan.Tracks)}, Vocabulary: vocabulary.Load()}).WriteBinary(w)
	}))
	defer node.Close()
	a := agentOf(readRadar())
	var err error
	if a.client, err = client.New(client.Config{URLs: []string{node.URL}, Patience: time.Minute}); err != nil {
		t.Fatal(err)
	}
	defer a.client.Close()
	scan := api.Scan{Tracks: []api.Report{{Label: "1"}, {Label: api.ViaAIS + "1"}, {Label: api.ViaAIS + "2", MMSI: 2}}, Calls: []api.Call{{Kind: api.DSCCall}, {Kind: api.SafetyText}, {Kind: api.AgroundCall}}}
	for _, understood := range []int64{0, 0, 1, 1, 2, 2} {
		vocabulary.Store(understood)
		err := a.postUnderstood(t.Context(), &scan, time.Now().Add(time.Minute))
		if got := received.Swap(0); err != nil || got != []int64{3, 5, 6}[understood] {
			t.Errorf("a cluster with the vocabulary %d is sent %d reports and calls: %v", understood, got, err)
		}
	}
	vocabulary.Store(0)
	if err := a.postUnderstood(t.Context(), new(api.Scan), time.Now().Add(time.Minute)); err != nil || a.vocabulary.Load() != 0 {
		t.Errorf("a cluster that has gone back is still taken to understand them: %v", err)
	}
}
