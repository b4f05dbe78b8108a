package limits

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/credential"
)

func TestOneHolderHasOnlySoManyAnswersInTheMaking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		route := MadeInTurn(func(_ http.ResponseWriter, r *http.Request) { begun.Add(1); <-r.Context().Done() })
		expect := func(holder string, requests int, after time.Duration, want int64) {
			ctx := credential.WithCaller(t.Context(), credential.Credential{ID: holder})
			for range requests {
				go route(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
			}
			time.Sleep(after)
			if synctest.Wait(); begun.Load() != want {
				t.Errorf("after %v, %d answers are begun, and not %d", after, begun.Load(), want)
			}
		}
		expect("greedy", 1000, 0, quickAtOnce)
		expect("greedy", 0, 5*time.Second, makingAtOnce)
		expect("other", 1, 0, makingAtOnce+1)
	})
}

type answeringPeer struct{}

func (answeringPeer) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: http.NoBody}, nil
}

func TestOneHolderHasOnlySoManyConnectionsToAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &PeersInTurn{Next: answeringPeer{}}
		get := func(holder, node string) (body io.Closer) {
			ctx := credential.WithCaller(t.Context(), credential.Credential{ID: holder})
			if response, err := peers.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, "https://"+node, nil)); err == nil {
				return response.Body
			}
			return nil
		}
		var unread io.Closer
		for range peerRequestsAtOnce {
			unread = get("greedy", "n2")
		}
		if get("greedy", "n2") != nil || get("greedy", "n3") == nil || get("other", "n2") == nil {
			t.Error("the bound is not one holder's, at one node")
		}
		if _ = unread.Close(); get("greedy", "n2") == nil {
			t.Error("an answer that has been read keeps its turn")
		}
	})
}
