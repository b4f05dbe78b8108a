package load

// A site can be a process of its own, with its own client, connections and wire. Only the simulation stays in the load's process:
// every vessel would take 420 MB in each of a thousand.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
)

// SiteSetup tells a site's process who it is.
type SiteSetup struct {
	Config client.Config // its functions do not travel
	Wire   wire
}

// SiteOrder has a site's process post one scan.
type SiteOrder struct {
	Scan  []byte
	Until time.Time
}

// SiteOutcome is what became of an order.
type SiteOutcome struct {
	Attempts [][]byte // each that was not the last: its acknowledgement, or nothing if it got none
	Verdicts []byte
	GaveUp   bool
	Failures []string // of any order, since the last outcome
}

// siteServer is the site's side.
type siteServer struct {
	client *client.Client

	mutex    sync.Mutex
	attempts map[*api.Scan][][]byte
	failures []string
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeSite is one site, which sends the scans that a load gives it until that ends.
func ServeSite(from io.Reader, to io.WriteCloser) error {
	server := rpc.NewServer()
	if err := server.RegisterName("Site", &siteServer{attempts: map[*api.Scan][][]byte{}}); err != nil {
		return err
	}
	server.ServeConn(pipes{from, to})
	return nil
}

func (s *siteServer) Setup(setup SiteSetup, _ *struct{}) (err error) {
	config := setup.Config
	config.Dial = setup.Wire.dial
	config.OnUnanswered = func(scan *api.Scan) { s.noteAttempt(scan, nil) }
	config.OnRetry = func(scan *api.Scan, ack *api.Acknowledgement) {
		encoded, _ := ack.AppendBinary(nil) // it cannot fail
		s.noteAttempt(scan, encoded)
	}
	config.OnFailure = func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failures = append(s.failures, err.Error())
	}
	s.client, err = client.New(config)
	return err
}

func (s *siteServer) noteAttempt(scan *api.Scan, ack []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attempts[scan] = append(s.attempts[scan], ack)
}

func (s *siteServer) Post(order SiteOrder, outcome *SiteOutcome) error {
	scan := new(api.Scan)
	if err := scan.UnmarshalBinary(order.Scan); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), order.Until)
	defer cancel()
	ack, err := s.client.Post(ctx, scan)
	s.mutex.Lock()
	outcome.Attempts, outcome.Failures, s.failures = s.attempts[scan], s.failures, nil
	delete(s.attempts, scan)
	s.mutex.Unlock()
	outcome.GaveUp = errors.Is(err, context.DeadlineExceeded)
	if err == nil {
		outcome.Verdicts, err = ack.AppendBinary(nil)
	} else if outcome.GaveUp {
		return nil
	}
	return err
}

// siteProcess is the load's side.
type siteProcess struct {
	config client.Config
	calls  *rpc.Client
	wait   func()
}

func (r *run) startSiteProcess(config client.Config, w wire) (*siteProcess, error) {
	cmd := exec.Command(r.SiteCommand[0], r.SiteCommand[1:]...)
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=1")
	to, inErr := cmd.StdinPipe()
	from, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, fmt.Errorf("starting a site's process: %w", err)
	}
	p := &siteProcess{config: config, calls: rpc.NewClient(pipes{from, to})}
	p.wait = func() {
		_ = cmd.Wait() // had it failed, a post would have said so
		r.noteSiteProcess(cmd.ProcessState)
	}
	return p, p.calls.Call("Site.Setup", SiteSetup{config, w}, new(struct{}))
}

// Post waits beyond the deadline, so that no verdict which the site has heard is left out of the tally.
func (p *siteProcess) Post(ctx context.Context, scan *api.Scan) (*api.Acknowledgement, error) {
	var order SiteOrder
	order.Scan, _ = scan.AppendBinary(nil) // it cannot fail
	order.Until, _ = ctx.Deadline()
	var outcome SiteOutcome
	if err := p.calls.Call("Site.Post", order, &outcome); err != nil {
		return nil, err
	}
	for _, failure := range outcome.Failures {
		p.config.OnFailure(errors.New(failure))
	}
	for _, attempt := range outcome.Attempts {
		var ack api.Acknowledgement
		if len(attempt) > 0 && ack.UnmarshalBinary(attempt) == nil {
			p.config.OnRetry(scan, &ack)
		} else {
			p.config.OnUnanswered(scan)
		}
	}
	if outcome.GaveUp {
		return nil, context.DeadlineExceeded
	}
	ack := new(api.Acknowledgement)
	return ack, ack.UnmarshalBinary(outcome.Verdicts)
}

func (p *siteProcess) Close() {
	_ = p.calls.Close() // which ends the process
	p.wait()
}

// noteSiteProcess adds what one has used in all its life.
func (r *run) noteSiteProcess(state *os.ProcessState) {
	r.record(func(result *Result) {
		result.SiteProcesses++
		result.SiteCores += (state.UserTime() + state.SystemTime()).Seconds() / float64(r.Scenario.DurationS)
	})
}
