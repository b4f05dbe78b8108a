package main

import (
	"os"
	"regexp"
	"testing"
)

func TestTheVersionIsTheNewestInTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## .*`).Find(changelog); string(newest) != "## "+version {
		t.Errorf("the program says %s, and the changelog begins with %q", version, newest)
	}
}
