package broker

import (
	"crypto/tls"
	"strings"
	"time"
)

// longestStagger leaves a caller time for a round trip, since it may give up after 2 s of silence.
const longestStagger = 750 * time.Millisecond

// staggered returns settings under which two nodes do not go on dialling each other at once.
//
// If both dial within half a round trip, each server keeps its own connection and closes the other's. Both then dial again,
// within 100 ms of each other, so on a slow link that repeats for minutes. To part them, a caller gives its name
// in its handshake, and a node whose own name sorts later takes one round trip longer to let it in.
func staggered(config *tls.Config, name string) *tls.Config {
	if config == nil {
		return nil
	}
	calling := config.Clone()
	calling.NextProtos = []string{name}
	calling.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if caller := strings.Join(hello.SupportedProtos, ""); caller >= name {
			return config, nil
		}
		answering, greeted := config.Clone(), time.Now()
		answering.VerifyConnection = func(state tls.ConnectionState) error {
			time.Sleep(min(time.Since(greeted), longestStagger))
			if config.VerifyConnection == nil {
				return nil
			}
			return config.VerifyConnection(state)
		}
		return answering, nil
	}
	return calling
}
