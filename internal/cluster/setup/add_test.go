package setup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnAddedNodeGetsNoTokenOfItsOwnThoughTheirFileIsGone(t *testing.T) {
	dir := t.TempDir()
	members, err := ParseMembers([]string{"n1=10.0.0.1", "n2=10.0.0.2", "n3=10.0.0.3", "n4=10.0.0.4"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	_, err = Write(Plan{Dir: dir, CoastFile: "../../../examples/coast.json", Nodes: members[:3]})
	if err := errors.Join(err, os.Remove(filepath.Join(dir, "tokens.json")), Add(dir, "n1", members[3])); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "tokens.json")); err == nil {
		t.Error("new tokens were made")
	}
	model, errModel := os.ReadFile(filepath.Join(dir, "n1", "credentials.json"))
	added, err := os.ReadFile(filepath.Join(dir, "n4", "credentials.json"))
	if errModel != nil || err != nil || len(added) == 0 || string(added) != string(model) {
		t.Errorf("the new node has %s, and the first %s: %v, %v", added, model, err, errModel)
	}
}
