package limits

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestFullRecordsGoTogetherAndNoneIsLeftBehind(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	var writes atomic.Int64
	conn, sent := &gatheringConn{Conn: countedConn{near, &writes}}, make([]byte, 100*(fullRecordBytes+22))
	_, _ = rand.Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; rest = rest[fullRecordBytes+22:] {
			_, _ = conn.Write(rest[:fullRecordBytes+22])
		}
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) || writes.Load() > 75 {
		t.Errorf("100 records took %d writes, and came whole: %v, %v", writes.Load(), bytes.Equal(got, sent), err)
	}
}

// BenchmarkPictureOverTLS sends 2 MB over HTTP/2 on this machine. The time is that of both ends.
func BenchmarkPictureOverTLS(b *testing.B) {
	picture := make([]byte, 2<<20)
	for _, name := range []string{"record by record", "gathered"} {
		b.Run(name, func(b *testing.B) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(picture) }))
			if server.EnableHTTP2 = true; name == "gathered" {
				server.Listener = GatherRecords{server.Listener}
			}
			server.StartTLS()
			defer server.Close()
			for b.Loop() {
				request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, server.URL, nil)
				response, err := server.Client().Do(request)
				if err != nil {
					b.Fatal(err)
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		})
	}
}
