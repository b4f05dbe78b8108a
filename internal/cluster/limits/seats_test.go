package limits

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/settings"
)

func TestStreamsThatAreReadAreKeptAndTheNewcomerIsRefusedAloud(t *testing.T) {
	const streams = 40 // which would take four times the holder's bytes
	c, again := NewConnections(settings.Limits{Streams: streams, HolderBytes: 10 * (plainConnectionBytes + exchangeBytes)}), make(chan struct{})
	stream := Seated(func(w http.ResponseWriter, r *http.Request) {
		for _, wait := range []<-chan struct{}{again, r.Context().Done()} {
			_, _ = io.WriteString(w, "a picture\n")
			_ = http.NewResponseController(w).Flush()
			<-wait
		}
	})
	server := httptest.NewUnstartedServer(ChargeExchanges(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(credential.WithCaller(r.Context(), credential.Credential{ID: r.URL.Path}))
		VouchFor(r)
		ChargeToCaller(r)
		stream(w, r)
	})))
	c.Attach(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	open := func(token string) (status int, lines *bufio.Scanner) {
		answer, err := server.Client().Get(server.URL + token)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = answer.Body.Close() })
		lines = bufio.NewScanner(answer.Body)
		lines.Scan()
		return answer.StatusCode, lines
	}
	var consoles []*bufio.Scanner
	status, lines := open("/watch")
	for ; status == http.StatusOK && len(consoles) < 2*streams; status, lines = open("/watch") {
		consoles = append(consoles, lines)
	}
	if len(consoles) < streams || status != http.StatusTooManyRequests || !strings.Contains(lines.Text(), "limits.streams") {
		t.Errorf("after %d consoles, the next got %d: %s", len(consoles), status, lines.Text())
	}
	if warnings := c.Warnings("n1"); len(warnings) != 1 || !strings.Contains(warnings[0], "n1 has refused consoles") {
		t.Errorf("the warnings are %q", warnings)
	}
	if status, _ := open("/other"); status != http.StatusOK {
		t.Errorf("another token got %d", status)
	}
	close(again)
	for i, lines := range consoles {
		if !lines.Scan() {
			t.Errorf("console %d was cut off: %v", i, lines.Err())
		}
	}
}

func TestASeatCoversNoUnreadAnswerAndIsFreedWithItsStream(t *testing.T) {
	c := NewConnections(settings.Limits{Streams: 2})
	reading, stalled := consoleOf(c, "watch"), consoleOf(c, "watch")
	c.update(func() { reading.seat(); stalled.seat() })
	if c.admitStream("watch") {
		t.Error("a third stream was admitted")
	}
	c.update(func() { stalled.holdBuffer(make([]byte, defaultHolderBytes/2)) })
	for range 2 {
		newcomer := consoleOf(c, "watch")
		c.update(func() { newcomer.holdBuffer(make([]byte, defaultHolderBytes/3)) })
	}
	if reading.isCut() || !stalled.isCut() || !c.admitStream("watch") {
		t.Errorf("cut off: the one that reads %v, the stalled one %v; %d seats are taken", reading.isCut(), stalled.isCut(), c.seating.total)
	}
}
