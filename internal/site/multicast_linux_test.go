package site

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/formats/radar"
	"coastpic/internal/trial/apart"
)

// Two radars send to two groups, on the usual port, and one machine runs both their agents.
// A TTM is a range and a bearing, so an agent that hears the other radar puts its targets around the wrong antenna.
func TestAnAgentHearsOnlyItsOwnMulticastGroup(t *testing.T) {
	apart.Test(t, "ip link set lo multicast on && ip route add 224.0.0.0/4 dev lo src 127.0.0.1", checkGroupsAreApart)
}

func checkGroupsAreApart(t *testing.T) {
	groups := []string{"239.192.0.1:10110", "239.192.0.2:10110"}
	ctx, stop := context.WithCancel(t.Context())
	var listening sync.WaitGroup
	defer listening.Wait()
	defer stop()
	heard := make([]chan string, len(groups))
	for i, group := range groups {
		a := &agent{Config: Config{From: "udp://" + group, Format: Radar(radar.Typical)}, tally: newTally(slog.New(slog.DiscardHandler))}
		read, err := a.openFeed()
		if err != nil {
			t.Fatal(err)
		}
		heard[i] = make(chan string, 16)
		listening.Go(func() { _ = read(ctx, func(frame []byte) { heard[i] <- string(frame) }) })
	}
	for _, what := range []string{"a target of ", "the last word of "} {
		for _, group := range append([]string{"127.0.0.1:10110"}, groups...) { // a stranger sends straight to the port
			sensor, err := net.Dial("udp", group)
			if err == nil {
				_, err = sensor.Write([]byte(what + group + "\r\n"))
				sensor.Close()
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	for i, group := range groups {
		for line := ""; line != "the last word of "+group; {
			select {
			case line = <-heard[i]:
			case <-time.After(10 * time.Second):
				t.Fatalf("the agent of %s does not hear its own radar", group)
			}
			if !strings.HasSuffix(line, group) {
				t.Errorf("the agent of %s hears %s", group, line)
			}
		}
	}
}
