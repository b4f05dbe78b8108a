package architecture

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Replicas on different processors must publish the same bytes. Two things in Go break that: the
// compiler fuses x*y+z into one instruction where there is one, which rounds once and not twice,
// and package math's transcendental functions differ between architectures.

var (
	fusingTargets = [][]string{{"CGO_ENABLED=0", "GOARCH=arm64"}, {"CGO_ENABLED=0", "GOARCH=amd64", "GOAMD64=v3"}}

	functionStart    = regexp.MustCompile(`^(\S+) STEXT`)
	fusedInstruction = regexp.MustCompile(`\((.+:\d+)(?:\[.*\])?\)\s+V?FN?M(?:ADD|SUB)`)
	transcendental   = regexp.MustCompile(`^(Exp(2|m1)?|Log(2|10|1p)?|(Sin|Cos|Tan|Asin|Acos|Atan)h?|Sincos|Atan2|Pow|Hypot|Cbrt|Erfc?(inv)?|Gamma|Lgamma|[JY][01n])$`)
)

func TestTheCoreGivesTheSameBitsOnEveryProcessor(t *testing.T) {
	all := strings.Fields(runGo(t, nil, "list", "coastpic/..."))
	packages := slices.DeleteFunc(all, func(path string) bool { return !under(pure, path) })
	for _, target := range fusingTargets {
		for _, place := range fusedMultiplyAdds(t, target, packages...) {
			t.Errorf("%s: fused multiply-add with %s: wrap the product in float64()", place, target[len(target)-1])
		}
	}
	for _, place := range transcendentalCalls(t, packages...) {
		t.Errorf("%s varies with the processor: use package portable", place)
	}
}

func TestUnportableArithmeticIsFound(t *testing.T) {
	const sample = "./testdata/unportable"
	for _, target := range fusingTargets {
		if found := fusedMultiplyAdds(t, target, sample); len(found) != 1 || !strings.Contains(found[0], "unportable.go:6") {
			t.Errorf("%s: found %q, want line 6 alone", target, found)
		}
	}
	if found := transcendentalCalls(t, sample); len(found) != 1 || !strings.Contains(found[0], "unportable.go:10") {
		t.Errorf("found %q, want line 10 alone", found)
	}
}

// fusedMultiplyAdds reads the compiler's own listing, since inlining fuses across functions.
func fusedMultiplyAdds(t *testing.T, target []string, packages ...string) (places []string) {
	t.Helper()
	function := ""
	for line := range strings.Lines(runGo(t, target, append([]string{"build", "-gcflags=-S"}, packages...)...)) {
		if match := functionStart.FindStringSubmatch(line); match != nil {
			function = match[1]
		} else if match := fusedInstruction.FindStringSubmatch(line); match != nil {
			places = append(places, fmt.Sprintf("%s (in %s)", match[1], function))
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func transcendentalCalls(t *testing.T, packages ...string) (places []string) {
	t.Helper()
	files := token.NewFileSet()
	listing := runGo(t, nil, append([]string{"list", "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}"}, packages...)...)
	for path := range strings.Lines(listing) {
		file, err := parser.ParseFile(files, strings.TrimSpace(path), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if s, ok := node.(*ast.SelectorExpr); ok && fmt.Sprint(s.X) == "math" && transcendental.MatchString(s.Sel.Name) {
				places = append(places, fmt.Sprintf("%s: math.%s", files.Position(s.Pos()), s.Sel.Name))
			}
		}
	}
	return places
}
