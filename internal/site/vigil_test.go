package site

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/client"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
	"coastpic/internal/site/spool"
)

// An empty scan tells the cluster "this site watches its waters, and they are empty". The site is then `ok`, no `blind` alert
// is raised, and its silence counts against other sites' vessels. An agent that can use nothing of its feed must not say that.
func TestASensorThatCannotBeUnderstoodIsNotPassedOffAsAnEmptySea(t *testing.T) {
	target := func(clockError time.Duration, reference string) []byte {
		stated := time.Now().UTC().Add(clockError).Format("150405.00")
		return nmea.Append(nil, "$RATTM", "07", "6.00", "30.0", reference, "9.0", "90.0", "T", "", "", "N", "", "T", "", stated, "A")
	}
	for fault, line := range map[string]func() []byte{
		"its clock is 20 s slow":        func() []byte { return target(-20*time.Second, "T") },
		"its clock is 6 s fast":         func() []byte { return target(6*time.Second, "T") },
		"it is set to relative bearing": func() []byte { return target(0, "R") },
		"its port has the wrong speed":  func() []byte { return []byte("\xfe\x80\x18\xe0\x9e") },
	} {
		for _, between := range [][]byte{nil, heartbeat} {
			if lastScans(t, Radar(radar.Typical), func(int) [][]byte { return [][]byte{line(), between} }) > 0 {
				t.Errorf("%s, with %q in between: the agent has refused every target for ten minutes, and still sends scans", fault, between)
			}
		}
	}
}

var heartbeat = nmea.Append(nil, "$RAHBT", "1", "A", "0")

func TestWhichFeedsShowThatTheSeaIsEmpty(t *testing.T) {
	target := nmea.Append(nil, "$RATTM", "07", "6.00", "30.0", "R", "9.0", "90.0", "T", "", "", "N", "", "T", "", "", "A")
	broadcast := broadcastOf(235000001, placeAt(0, 0, 0, 0), 0, placesBeganMs, 0)
	station := nmea.Append(nil, "!AIVDM", "1", "1", "", "A", "402M43Aug9g@o0frsPTBHl700000", "0")
	lastPart, noPayload := nmea.Append(nil, "!AIVDM", "2", "2", "3", "B", "88888888880", "2"), nmea.Append(nil, "!AIVDM", "1", "1", "", "B", "", "0")
	lost := nmea.Append(nil, "$RATTM", "07", "", "", "T", "", "", "T", "", "", "N", "", "L", "", "235930.00", "A") // with the time of its last echo
	for name, c := range map[string]struct {
		format       Format
		always, some []byte
		everyS       int
		empty        bool
	}{
		"a radar's heartbeat":              {Radar(radar.Typical), heartbeat, nil, 1, true},
		"that, and a little noise":         {Radar(radar.Typical), heartbeat, []byte("$RAH"), 83, true},
		"that, and a target now and then":  {Radar(radar.Typical), heartbeat, target, 20, false},
		"that, and a rare target":          {Radar(radar.Typical), heartbeat, target, 180, false},
		"that, and one always spoiled":     {Radar(radar.Typical), heartbeat, target[:30], 180, false},
		"that, and one spoiled once":       {Radar(radar.Typical), heartbeat, target[:30], 601, true},
		"rare AIS, read as a radar":        {Radar(radar.Typical), heartbeat, broadcast, 180, false},
		"rare tracks that are cut short":   {ASTERIX(asterix.Typical), []byte{65, 0, 4, 0}, []byte{62, 0, 4, 0x80}, 180, false},
		"a radar that has lost a target":   {Radar(radar.Typical), heartbeat, lost, 400, true},
		"a base station":                   {AIS(false), station, nil, 1, true},
		"that, and half of a long message": {AIS(false), station, lastPart, 180, true},
		"that, and an empty sentence":      {AIS(false), station, noPayload, 180, true},
		"that, and mostly empty ones":      {AIS(false), station, noPayload, 3, false},
		"AIS, read as a radar":             {Radar(radar.Typical), heartbeat, broadcast, 10, false},
		"a radar, read as AIS":             {AIS(false), heartbeat, target, 3, false},
		"a tracker's status":               {ASTERIX(asterix.Typical), []byte{65, 0, 4, 0}, nil, 1, true},
		"that, and a stray datagram":       {ASTERIX(asterix.Typical), []byte{65, 0, 4, 0}, []byte("is anybody there?"), 180, true},
		"rare plots, read as tracks":       {ASTERIX(asterix.Typical), []byte{34, 0, 4, 0}, []byte{48, 0, 4, 0}, 180, false},
		"plots, read as tracks":            {ASTERIX(asterix.Typical), []byte{34, 0, 4, 0}, []byte{48, 0, 4, 0}, 3, false},
	} {
		scans := lastScans(t, c.format, func(second int) [][]byte {
			if second%c.everyS == 0 {
				return [][]byte{c.some, c.always}
			}
			return [][]byte{c.always}
		})
		if (scans > 0) != c.empty {
			t.Errorf("%s: %d empty scans are sent at the end", name, scans)
		}
	}
}

// lastScans follows a feed for ten minutes, and counts the scans of the last 5 s.
func lastScans(t *testing.T, format Format, frames func(second int) [][]byte) (scans int) {
	synctest.Test(t, func(t *testing.T) {
		store, err := spool.Open(t.TempDir(), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		a := agentOf(format)
		a.spool = store
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stop()
		_ = a.follow(ctx, func(ctx context.Context, deliver func([]byte)) error {
			for second := 0; ctx.Err() == nil; second++ {
				for _, frame := range frames(second) {
					if frame != nil {
						deliver(frame)
					}
				}
				time.Sleep(time.Second)
			}
			return nil
		})
		for store.TakeLive(time.Now().UnixMilli()-5000) != nil {
			scans++
		}
		time.Sleep(time.Second) // for the feed to end
	})
	return scans
}

func agentOf(format Format) *agent {
	return &agent{Config: Config{Site: "radar", Format: format}, plot: newPlot(format), client: idleClient(), tally: newTally(slog.New(slog.DiscardHandler))}
}

func idleClient() *client.Client {
	c, _ := client.New(client.Config{URLs: []string{"http://unused.invalid"}})
	return c
}
