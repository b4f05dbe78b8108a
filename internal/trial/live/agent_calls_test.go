package live_test

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/formats/nmea"
	"coastpic/internal/trial/rig"
)

func TestAnAgentWithDefaultFlagsPassesOnCallsAndBuoysAndSaysThatItIsUntimed(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, 0, "")
	lines := []byte("!AIVDM,1,1,,A,1>N0QdNP?w<tSF0l4Q@>4?wwP000,0*45\r\n$CDDSC,12,2359900030,12,05,00,1502700108,0000,,,S,*26\r\n")
	lines = nmea.Append(lines, "!AIVDM", "1", "1", "", "A", "E>jHC6@30Ta;PdP000000000000?wRe0>H6f000000N00000000000000000", "4")
	receiver := serve(t, func(to net.Conn) {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = to.Write(lines)
		}
	})
	rig.StartProcess(t, []string{
		rig.Program, "site", "--site", "west", "--format", "ais", "--from", "tcp://" + receiver, "--dir", t.TempDir(), "--cluster", s.dir,
	}, filepath.Join(s.dir, "agent.log"))
	for want, path := range map[string]string{"970990001": "/v1/alerts", "235990003": "/v1/alerts", "FAIRWAY": "/v1/tracks", `"untimed":true`: "/v1/sites"} {
		rig.Await(t, want+" in "+path, func() error {
			if answer := string(s.await(0, http.MethodGet, path, s.ConsoleToken, "", http.StatusOK)); !strings.Contains(answer, want) {
				return fmt.Errorf("it has %s", answer)
			}
			return nil
		})
	}
}
