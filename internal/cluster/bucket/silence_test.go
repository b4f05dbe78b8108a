package bucket

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"
)

func TestARequestToAFrozenServerEnds(t *testing.T) {
	defer func(before time.Duration) { longestSilence = before }(longestSilence)
	longestSilence = 20 * time.Millisecond
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	b, err := Open(Config{URL: "s3://history", Endpoint: "http://" + frozen.Addr().String(), AccessKeyID: "a", SecretAccessKey: "b"})
	if err != nil {
		t.Fatal(err)
	}
	_, getErr := Read(t.Context(), b, "a")
	_, listErr := b.List(t.Context(), "")
	for _, err := range []error{getErr, listErr, b.Put(t.Context(), "a", nil, io.Discard)} {
		if !errors.Is(err, errSilent) {
			t.Errorf("it gives %v", err)
		}
	}
}

func TestNoRequestGoesToAnotherHostThanTheEndpoint(t *testing.T) {
	request := &http.Request{URL: &url.URL{Scheme: "http", Host: "other.invalid"}}
	answer, err := onlyTo{server: &url.URL{Host: "named.invalid:9000"}}.RoundTrip(request) // it has no transport to go on with
	if err == nil {
		answer.Body.Close()
		t.Error("the request was made")
	}
}
