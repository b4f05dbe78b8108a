package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sleep"
)

// unreachablePauseMs keeps a site from spinning while no node even takes a connection.
const unreachablePauseMs = 50

// plainSite is what somebody might write from the contract alone, with none of our client's care. It
// sends JSON, waits a fixed time, and sends each failed scan again whole and at once, to the next node.
type plainSite struct {
	config  client.Config
	http    *http.Client
	current atomic.Int64 // the node that last gave verdicts
}

func (r *run) newPlainSite(config client.Config, number int) (*plainSite, error) {
	transport, err := config.Transport()
	if err != nil {
		return nil, err
	}
	if r.OwnAddresses {
		transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(number/250), byte(1+number%250))}}).DialContext
	}
	s := &plainSite{config: config, http: &http.Client{Transport: transport, Timeout: r.PlainTimeout}}
	if r.isFar(number) {
		s.http = &http.Client{Transport: newFarLink(transport), Timeout: r.PlainTimeout + farAllowance}
	}
	s.current.Store(int64(config.First))
	return s, nil
}

func (s *plainSite) Close() { s.http.CloseIdleConnections() }

func (s *plainSite) Post(ctx context.Context, scan *api.Scan) (*api.Acknowledgement, error) {
	body, nodes, unreachable := scan.AppendJSON(nil), len(s.config.URLs), 0
	for index := int(s.current.Load()); ctx.Err() == nil; index++ {
		node := s.config.URLs[index%nodes]
		status, text, err := s.attempt(ctx, node, body)
		ack := new(api.Acknowledgement)
		readable := err == nil && json.Unmarshal(text, ack) == nil
		switch {
		case status == http.StatusOK && readable:
			s.current.Store(int64(index % nodes))
			return ack, nil
		case status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout:
			return nil, &client.StatusError{Status: status, Body: text}
		case readable && ack.Counts.Retry > 0:
			s.config.OnRetry(scan, ack)
		default:
			s.config.OnUnanswered(scan)
		}
		if err == nil {
			err, unreachable = &client.StatusError{Status: status, Body: text}, 0
		} else if unreachable++; unreachable%nodes == 0 {
			sleep.Until(ctx, nowMs()+unreachablePauseMs)
		}
		s.config.OnFailure(fmt.Errorf("%s: %w", node, err))
	}
	return nil, ctx.Err()
}

func (s *plainSite) attempt(ctx context.Context, node string, body []byte) (status int, text []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node+"/v1/scans", bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.config.Token}, "Content-Type": {"application/json"}}
	answer, err := s.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer answer.Body.Close()
	text, err = io.ReadAll(answer.Body)
	return answer.StatusCode, text, err
}
