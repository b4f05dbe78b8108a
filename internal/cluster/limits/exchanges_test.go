package limits

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"coastpic/internal/cluster/settings"
)

func TestWhoeverLeavesMostUnreadIsCutOff(t *testing.T) {
	const answerBytes = 32 << 20 // more than sockets hold
	picture := make([]byte, answerBytes)
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/picture" {
			_, _ = w.Write(picture)
		} else {
			_, _ = w.Write(slices.Clone(picture))
		}
	})
	server := httptest.NewUnstartedServer(ChargeExchanges(serve))
	NewConnections(settings.Limits{HolderBytes: answerBytes * 7 / 2}).Attach(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	begin := func(from, path string) (readRest func() error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		conn, err := dialer.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", path)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // with its connection
		if err != nil {
			t.Fatal(err)
		}
		return func() error { _, err := io.Copy(io.Discard, response.Body); return err }
	}
	var consoles []func() error
	for range 10 {
		consoles = append(consoles, begin("127.0.0.1", "/picture"))
	}
	oldest := begin("127.0.0.2", "/list")
	begin("127.0.0.2", "/list")
	newest := begin("127.0.0.2", "/list")
	if oldest() == nil || newest() != nil {
		t.Error("the greedy client kept its oldest answer, or lost its newest")
	}
	for _, readRest := range consoles {
		if err := readRest(); err != nil {
			t.Error("one of many slow readers of one picture was cut off:", err)
		}
	}
}

func TestAStrangersBodyIsNotKeptWhileItsAnswerWaits(t *testing.T) {
	body, sender := io.Pipe()
	request := httptest.NewRequest(http.MethodGet, "/page", body)
	request.ProtoMajor = 2
	socket, _ := net.Pipe()
	request = request.WithContext(context.WithValue(t.Context(), connectionKey{}, NewConnections(settings.Limits{}).add(socket)))
	ChargeExchanges(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte("the start of a long answer"))
		sender.Close()
		if _, err := body.Read(nil); !errors.Is(err, io.ErrClosedPipe) {
			t.Error("the body is still open:", err)
		}
	}))(httptest.NewRecorder(), request)
}
