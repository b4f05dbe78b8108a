package feed

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/ivef"
	"coastpic/internal/sleep"
)

func TestWhatOnlyTheNeighbourHoldsIsNotSentBack(t *testing.T) {
	e, timeMs := newExchange("neighbour"), int64(0)
	sent := func(sitesByID map[string]string) string {
		var s scene
		timeMs += 1000
		for id, sites := range sitesByID {
			track := &api.Track{ID: id, State: api.State{Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
			for site := range strings.FieldsSeq(sites) {
				track.Sources = append(track.Sources, api.Source{Site: site})
			}
			s.sightings = append(s.sightings, sighting{track, timeMs})
		}
		return string(e.messages(&s).bytes)
	}
	for _, shared := range []string{"radar neighbour", "radar"} { // the mark outlasts the neighbour's part
		messages := sent(map[string]string{"OURS": "radar", "THEIRS": "neighbour", "SHARED": shared})
		for line := range strings.Lines(messages) {
			if strings.Contains(line, "returned") != strings.Contains(line, "SHARED") {
				t.Errorf("this is marked wrongly: %s", line)
			}
		}
		if strings.Contains(messages, "THEIRS") || !strings.Contains(messages, "OURS") || !strings.Contains(messages, "SHARED") {
			t.Errorf("it sends %s", messages)
		}
	}
}

func TestOnlyAReaderWhoLogsInGetsIVEF(t *testing.T) {
	t.Parallel()
	right := ivef.Login{Name: "north", Password: "secret"}
	f, batches := &feed{Config: Config{IVEF: IVEF{Login: right}}, logger: slog.New(slog.DiscardHandler)}, newLatest[batch]()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer f.tasks.Wait()
	defer stop()
	f.tasks.Go(func() { serveStreams(ctx, listener, f.logIn, batches, newMetrics().meter("")) })
	f.tasks.Go(func() {
		for sleep.For(ctx, 20*time.Millisecond) {
			batches.set(batch{bytes: []byte("a vessel\n")})
		}
	})
	for who, first := range map[string][]byte{"known": right.Request(), "wrong": ivef.Login{Name: "north"}.Request(), "nameless": ivef.AppendStatus(nil, true, 0)} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = conn.Write(first)
		lines := bufio.NewReader(conn)
		_, _ = lines.ReadString('\n')
		line, err := lines.ReadString('\n')
		if conn.Close(); (line == "a vessel\n") != (who == "known") || errors.Is(err, io.EOF) == (who == "known") {
			t.Errorf("the %s reader gets %q: %v", who, line, err)
		}
	}
}

// E-2030.
func TestCallsForHelpBeginEachSecondAndRemoteVesselsEndIt(t *testing.T) {
	s, nowMs := newStage([]string{"r"}, nil), time.Now().UnixMilli()
	s.newest["r"] = &api.Picture{TimeMs: nowMs, Tracks: []api.Track{
		{ID: "A", Flags: api.Remote}, {ID: "B"}, {ID: "C", Flags: api.Remote | api.Distress}, {ID: "D", Status: api.Some[uint8](6)},
	}}
	order := ""
	for _, id := range regexp.MustCompile(`coastpic.id" Value="(.)`).FindAllSubmatch(newExchange("").messages(s.scene(nowMs)).bytes, -1) {
		order += string(id[1])
	}
	if order != "CDBA" {
		t.Errorf("the tracks are sent as %s", order)
	}
}
