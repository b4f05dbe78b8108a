package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"coastpic": main}) }

// TestScripts runs the commands as a user would. Each file in testdata holds commands and the files that they need.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{Dir: "testdata", Setup: func(env *testscript.Env) error {
		released, err := filepath.Abs("../../internal/trial/released/testdata")
		env.Setenv("RELEASED", released)
		return err
	}, RequireExplicitExec: true})
}
