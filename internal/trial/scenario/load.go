package scenario

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"sigs.k8s.io/yaml"

	"coastpic/scenarios"
)

const (
	defaults       = "variants/defaults"
	deepestExtends = 8
)

// Names lists the built-in scenarios.
func Names() []string { return namesIn(".") }

// Variants lists the changes that can be laid over any scenario.
func Variants() []string {
	return slices.DeleteFunc(namesIn("variants"), func(name string) bool { return "variants/"+name == defaults })
}

func namesIn(folder string) []string {
	entries, _ := fs.ReadDir(scenarios.Files, folder) // built in, so it cannot fail
	var names []string
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), ".yaml"); ok {
			names = append(names, name)
		}
	}
	return names
}

// Load reads a scenario, given by name or by path. More names or paths after a "+" are laid over
// it in turn, as in "strait+dark+late".
func Load(name string) (Scenario, error) {
	var s Scenario
	var titles []string
	if err := s.overlay(defaults, 0); err != nil {
		return Scenario{}, err
	}
	for part := range strings.SplitSeq(name, "+") {
		if err := s.overlay(part, 0); err != nil {
			return Scenario{}, err
		}
		titles = append(titles, strings.TrimSuffix(filepath.Base(part), filepath.Ext(part)))
	}
	s.Name = strings.Join(titles, "+")
	return s, nil
}

// overlay sets the fields that a file names, after those of the file that it extends.
func (s *Scenario) overlay(name string, depth int) error {
	if depth > deepestExtends {
		return fmt.Errorf(`scenario %s extends itself: check each "extends"`, name)
	}
	text, err := read(name)
	if err != nil {
		return err
	}
	var alone Scenario
	if err := yaml.UnmarshalStrict(text, &alone); err != nil {
		return fmt.Errorf("scenario %s (scenarios/README.md lists the fields): %w", name, err)
	}
	for _, base := range strings.FieldsFunc(alone.Extends, func(r rune) bool { return r == '+' }) {
		if err := s.overlay(base, depth+1); err != nil {
			return err
		}
	}
	s.forgetListsIn(alone)
	return yaml.Unmarshal(text, s)
}

// forgetListsIn makes a file's lists replace ours. The decoder would blend them, item by item.
func (s *Scenario) forgetListsIn(file Scenario) {
	if file.Habits != nil {
		s.Habits = nil
	}
	if file.Faults != nil {
		s.Faults = nil
	}
	if file.Mixture.Of != nil {
		s.Mixture.Of = nil
	}
	if file.Gatherings != nil {
		s.Gatherings = nil
	}
	if file.Deceits != nil {
		s.Deceits = nil
	}
}

func read(name string) ([]byte, error) {
	for _, builtIn := range []string{name + ".yaml", "variants/" + name + ".yaml"} {
		if text, err := scenarios.Files.ReadFile(builtIn); err == nil {
			return text, nil
		}
	}
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, fmt.Errorf("%w: give a scenario's path, or one of %s; any may be followed by +%s",
			err, strings.Join(Names(), ", "), strings.Join(Variants(), ", +"))
	}
	return text, nil
}
