package architecture

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A rule forbids the packages that match from, but not except, to import those that match to.
type rule struct{ why, from, except, to string }

// pure matches the packages whose results every replica must agree on.
const pure = `coastpic/internal/(catalogue|tracking|pose|bearing|remote|sector|coast|alerts|identity|kin|directory)`

var rules = []rule{
	{why: "the core reads no clock, network, file or chance", from: pure, to: `time|os|net|syscall|log|crypto/rand|io/fs|path/filepath`},
	{why: "the core builds only on itself", from: pure, to: `coastpic/(client|internal/(cluster|offline|recording|formats))`},
	{why: "tracking knows nothing of sectors", from: `coastpic/internal/tracking`, to: `coastpic/internal/sector`},
	{why: "the service does not depend on its trials", from: `coastpic`, except: `coastpic/(cmd|internal/trial)`, to: `coastpic/internal/trial`},
	{why: "the public packages stand alone", from: `coastpic/(api|client)`, to: `coastpic/internal`},
	{why: "the messages know nothing of their users", from: `coastpic/api`, to: `coastpic/client`},
	{why: "offline fusion needs no cluster", from: `coastpic/internal/(offline|recording)`, to: `coastpic/internal/cluster|net`},
}

// flows has the packages that each large part is made of, in order: its data, and then its stages.
var flows = map[string][]string{
	`coastpic/internal/tracking`: {
		"codec", "trackid", "scan", "local", "state",
		"rest", "stitch", "predict", "follow", "extent", "tether", "judge", "doubt", "learn", "show", "naming", "draw",
	},
	`coastpic/internal/alerts`: {"plane", "calls", "fleet", "book", "conditions", "detect"},
}

// flowRules lets each of those import only the ones before it, and nothing else but their parent import any.
func flowRules() (all []rule) {
	for parent, flow := range flows {
		anyOf := func(names []string) string { return parent + `/(` + strings.Join(names, "|") + `)` }
		all = append(all, rule{why: "only " + parent + " runs its stages", from: `coastpic`, except: parent + `$|` + anyOf(flow), to: anyOf(flow)})
		for k, name := range flow[:len(flow)-1] {
			all = append(all, rule{why: "a stage knows nothing of later ones", from: parent + `/` + name, to: anyOf(flow[k+1:])})
		}
	}
	return all
}

// under reports whether a package is, or lies below, one that matches the pattern.
func under(pattern, path string) bool {
	return regexp.MustCompile(`^(` + pattern + `)(/|$)`).MatchString(path)
}

// breaches takes lines that each name a package and then its imports.
func breaches(listing string) (found []string) {
	all := slices.Concat(rules, flowRules())
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		for _, r := range all {
			if !under(r.from, paths[0]) || under(r.except, paths[0]) {
				continue
			}
			for _, imported := range paths[1:] {
				if under(r.to, imported) {
					found = append(found, fmt.Sprintf("%s imports %s, but %s", paths[0], imported, r.why))
				}
			}
		}
	}
	return found
}

func TestImportsFollowTheFlowOfData(t *testing.T) {
	for _, breach := range breaches(runGo(t, nil, "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "coastpic/...")) {
		t.Error(breach)
	}
}

func TestAWrongImportIsFound(t *testing.T) {
	listing := "coastpic/internal/tracking/fuse math net/http\ncoastpic/internal/cluster/node coastpic/internal/trial/load\n"
	if found := breaches(listing); len(found) != 2 {
		t.Errorf("found %q, want two", found)
	}
}

func TestAnImportAgainstTheTrackersFlowIsFound(t *testing.T) {
	for imports, wrong := range map[string]bool{
		"tracking tracking/draw":        false,
		"tracking/doubt tracking/judge": false,
		"tracking/judge tracking/doubt": true,
		"tracking/fuse tracking/state":  true,
		"sector tracking/state":         true,
	} {
		listing := "coastpic/internal/" + strings.Replace(imports, " ", " coastpic/internal/", 1)
		if found := breaches(listing); (len(found) > 0) != wrong {
			t.Errorf("%s: found %q", imports, found)
		}
	}
}

// runGo returns what the go command lists, or, for a build, what the compiler prints.
func runGo(t *testing.T, environment []string, arguments ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), "go", arguments...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), environment...), &stdout, &stderr
	if err := cmd.Run(); err != nil {
		t.Fatalf("go %s: %v\n%.2000s", strings.Join(arguments, " "), err, &stderr)
	}
	if arguments[0] == "build" {
		return stderr.String()
	}
	return stdout.String()
}
