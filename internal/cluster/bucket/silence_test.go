package bucket

import (
	"errors"
	"net"
	"strings"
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
	for _, err := range []error{getErr, listErr, b.Put(t.Context(), "a", strings.NewReader(""), 0)} {
		if !errors.Is(err, errSilent) {
			t.Errorf("it gives %v", err)
		}
	}
}
