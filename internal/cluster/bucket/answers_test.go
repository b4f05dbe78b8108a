package bucket

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func servedBy(t *testing.T, handler http.HandlerFunc) Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	b, err := Open(Config{URL: "s3://history", Endpoint: server.URL, AccessKeyID: "a", SecretAccessKey: "b"})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// E-1114
func TestOnlyTheStoresOwn404MeansThatAnObjectIsGone(t *testing.T) {
	for body, gone := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "404 page not found": false, "": false, "<html><body>No</body></html>": false} {
		_, err := Read(t.Context(), servedBy(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(w, body)
		}), "a")
		if errors.Is(err, fs.ErrNotExist) != gone || errors.Is(err, ErrFailed) == gone {
			t.Errorf("%q gives %v", body, err)
		}
	}
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(b []byte) (int, error) {
	c.Add(int64(len(b)))
	return len(b), nil
}

// E-1113, E-1115
func TestAPutHasAChecksumAndIsTriedAgain(t *testing.T) {
	var tries atomic.Int64
	b := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Header.Get("Content-Md5") == "" {
			w.WriteHeader(http.StatusBadRequest)
		} else if tries.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	var paced counter
	if err := b.Put(t.Context(), "a", make([]byte, 1000), &paced); err != nil || paced.Load() != 2000 {
		t.Errorf("it sends %d bytes, and gives %v", paced.Load(), err)
	}
}
