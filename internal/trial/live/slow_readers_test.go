package live_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

// slowConn passes on so many bytes a second.
type slowConn struct {
	net.Conn
	bytesPerS int
}

func (l slowConn) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / time.Duration(l.bytesPerS))
	return n, err
}

func (s *secured) slowClient(bytesPerS int) *http.Client {
	transport := &http.Transport{TLSClientConfig: s.trust.Clone(), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return slowConn{conn, bytesPerS}, conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	}}
	s.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// readPictures reads some whole pictures as a console, from a stream or one request after another.
func (s *secured) readPictures(with *http.Client, path string, pictures int) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*rig.Patience)
	defer cancel()
	for pictures > 0 {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.Nodes[0].URL+path, nil)
		request.Header.Set("Authorization", "Bearer "+s.ConsoleToken)
		response, err := with.Do(request)
		if err != nil {
			return err
		}
		for lines := bufio.NewReader(response.Body); err == nil && pictures > 0; {
			var line string
			line, err = lines.ReadString('\n')
			if whole := err == nil || errors.Is(err, io.EOF); whole && strings.Contains(line, `"tracks":`) {
				pictures--
			}
		}
		response.Body.Close()
		if pictures > 0 && (!errors.Is(err, io.EOF) || response.ContentLength < 0 || response.StatusCode != http.StatusOK) {
			return fmt.Errorf("status %d: %w", response.StatusCode, err)
		}
	}
	return nil
}

// Each reader takes some ten seconds over a picture, and so they would hold ten different ones, which is more than their token may.
func TestSlowReadersThatShareATokenAreNotCutOff(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const vessels, readers, bytesPerS, holderBytes, apart = 4000, 24, 60 << 10, 6 << 20, 500 * time.Millisecond
	s := startSecured(t, 1, 0, fmt.Sprintf("limits: {holder_bytes: %d}", holderBytes))
	sending, stop := context.WithCancel(t.Context())
	var site, all sync.WaitGroup
	defer site.Wait()
	defer stop()
	site.Go(func() {
		for scan := anchorage(vessels); sleep.For(sending, time.Second); {
			scan.TimeMs = time.Now().UnixMilli()
			s.ask(0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], string(scan.AppendJSON(nil)))
		}
	})
	paths := []string{"/v1/watch?regions=r01", "/v1/watch", "/v1/regions/r01/pictures/latest"}
	rig.Await(t, "the vessels", func() error {
		if _, picture := s.ask(0, http.MethodGet, paths[2], s.ConsoleToken, ""); len(picture) < 100*vessels {
			return fmt.Errorf("the picture is %.200s", picture)
		}
		return nil
	})
	for i := range readers {
		all.Go(func() {
			if err := s.readPictures(s.slowClient(bytesPerS), paths[i%len(paths)], 2); err != nil {
				t.Errorf("slow reader %d, of %s: %v", i, paths[i%len(paths)], err)
			}
		})
		time.Sleep(apart)
	}
	if err := s.readPictures(s.http, paths[0], 5); err != nil {
		t.Error("a quick reader beside them:", err)
	}
	all.Wait()
	t.Logf("the node took up to %d MiB", s.memoryMiB(0, "VmHWM"))
}
