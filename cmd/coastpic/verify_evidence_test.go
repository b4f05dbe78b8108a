package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestEvidenceIsAskedOfTheNextNodeWhileOneIsUnavailable(t *testing.T) {
	t.Setenv(tokenVariable, "token")
	var cluster clusterFlags
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(node.Close)
		cluster.urls = append(cluster.urls, node.URL)
	}
	source, err := evidenceSource(&cluster)
	if err != nil {
		t.Fatal(err)
	}
	response, err := source(t.Context(), "/v1/regions")
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("the answer is %s", response.Status)
	}
}
