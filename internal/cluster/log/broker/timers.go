package broker

import (
	"fmt"
	"sync"
	"time"
	_ "unsafe" // for go:linkname
)

// With its stock timers JetStream takes 5 to 9 s to replace a leader, and no option sets them.

//go:linkname heartbeat github.com/nats-io/nats-server/v2/server.hbInterval
var heartbeat time.Duration

//go:linkname minElection github.com/nats-io/nats-server/v2/server.minElectionTimeout
var minElection time.Duration

//go:linkname maxElection github.com/nats-io/nats-server/v2/server.maxElectionTimeout
var maxElection time.Duration

//go:linkname minCampaign github.com/nats-io/nats-server/v2/server.minCampaignTimeout
var minCampaign time.Duration

//go:linkname maxCampaign github.com/nats-io/nats-server/v2/server.maxCampaignTimeout
var maxCampaign time.Duration

//go:linkname lostQuorum github.com/nats-io/nats-server/v2/server.lostQuorumInterval
var lostQuorum time.Duration

//go:linkname lostQuorumCheck github.com/nats-io/nats-server/v2/server.lostQuorumCheck
var lostQuorumCheck time.Duration

//go:linkname routeConnect github.com/nats-io/nats-server/v2/server.routeConnectDelay
var routeConnect time.Duration

//go:linkname routeReconnect github.com/nats-io/nats-server/v2/server.routeReconnectDelay
var routeReconnect time.Duration

//go:linkname catchUpStart github.com/nats-io/nats-server/v2/server.streamCatchupStartInterval
var catchUpStart time.Duration

const redialDelay = 250 * time.Millisecond

// shortenTimers checks each stock value first, since a misspelt link builds and does nothing.
var shortenTimers = sync.OnceValue(func() error {
	const ms = time.Millisecond
	for i, timer := range []struct {
		variable    *time.Duration
		stock, ours time.Duration
	}{
		{&heartbeat, 1000 * ms, 100 * ms},
		{&minElection, 4000 * ms, 800 * ms},
		{&maxElection, 9000 * ms, 1200 * ms},
		{&minCampaign, 100 * ms, 50 * ms},
		{&maxCampaign, 800 * ms, 200 * ms},
		{&lostQuorum, 10000 * ms, 1000 * ms},
		{&lostQuorumCheck, 10000 * ms, 500 * ms},
		{&catchUpStart, 5000 * ms, 1000 * ms},
		{&routeConnect, 1000 * ms, redialDelay},
		{&routeReconnect, 1000 * ms, redialDelay},
	} {
		if *timer.variable != timer.stock {
			return fmt.Errorf("NATS timer %d is %v, not %v: bring broker/timers.go up to date with nats-server", i, *timer.variable, timer.stock)
		}
		*timer.variable = timer.ours
	}
	return nil
})
