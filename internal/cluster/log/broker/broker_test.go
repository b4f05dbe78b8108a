package broker

import (
	"net/url"
	"slices"
	"strings"
	"testing"
)

func TestAReloadFindsTheRoutesInItsOwnOrder(t *testing.T) {
	options, err := Config{Listen: "a:9", Routes: []string{"b:9", "a:9", "a:10"}}.options()
	if err != nil || !slices.IsSortedFunc(options.Routes, func(a, b *url.URL) int { return strings.Compare(a.String(), b.String()) }) {
		t.Errorf("the routes are %v: %v", options.Routes, err)
	}
}
