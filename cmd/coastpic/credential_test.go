package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestACredentialWhoseAnswerIsLostIsNotIssuedAgainElsewhere(t *testing.T) {
	t.Setenv(tokenVariable, "token")
	var issued atomic.Int64
	var cluster clusterFlags
	for _, cutOff := range []bool{true, false, false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cutOff || r.Method == http.MethodPost && issued.Add(1) == 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_, _ = io.WriteString(w, "{}")
		}))
		t.Cleanup(server.Close)
		cluster.urls = append(cluster.urls, server.URL)
	}
	command := issueCredential(&cluster)
	command.SetContext(t.Context())
	if err := command.RunE(command, []string{"console"}); issued.Load() != 1 || err == nil || !strings.Contains(err.Error(), "credential list") {
		t.Errorf("%d were issued, and the command gives %v", issued.Load(), err)
	}
}
