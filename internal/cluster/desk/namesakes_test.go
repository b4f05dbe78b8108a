package desk_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/known"
)

func TestANamesakesRequestIsNoRetry(t *testing.T) {
	known.Bug(t, "A-109")
	by := func(id string) string {
		caller := credential.WithCaller(t.Context(), credential.Credential{ID: id, Role: credential.Operator, Name: "watch"})
		return desk.Digest(httptest.NewRequestWithContext(caller, http.MethodDelete, "/v1/zones/z", nil), nil)
	}
	if by("a") == by("b") {
		t.Error("two credentials with one name make the same request, so the second gets 200 for the first one's key")
	}
}
