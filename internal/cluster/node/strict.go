package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"

	"sigs.k8s.io/yaml"

	"coastpic/api"
	"coastpic/internal/strict"
)

// A parameter or a field that is passed over gives an answer to another question than the one asked. So each is refused by name.

// queryParameters gives the names that each route takes, by pattern.
var queryParameters = sync.OnceValue(func() map[string][]string {
	type parameter struct {
		Ref      string `json:"$ref"`
		Name, In string
	}
	var description struct {
		Paths      map[string]map[string]struct{ Parameters []parameter }
		Components struct{ Parameters map[string]parameter }
	}
	if err := yaml.Unmarshal([]byte(api.OpenAPI), &description); err != nil {
		panic(err) // it is a part of the program
	}
	names := map[string][]string{}
	for route, operations := range description.Paths {
		for method, operation := range operations {
			pattern := strings.ToUpper(method) + " " + route
			for _, p := range operation.Parameters {
				if p = cmp.Or(description.Components.Parameters[path.Base(p.Ref)], p); p.In == "query" {
					names[pattern] = append(names[pattern], p.Name)
				}
			}
		}
	}
	return names
})

type queryFlawKey struct{}

// noteQueryFlaw leaves the refusal to the guard, so that a caller who may not use the route is refused for that.
func noteQueryFlaw(pattern string, next http.HandlerFunc) http.HandlerFunc {
	if !strings.Contains(pattern, " /v1/") {
		return next
	}
	known := queryParameters()[pattern]
	return func(w http.ResponseWriter, r *http.Request) {
		if flaw := checkQuery(pattern, known, r.URL.RawQuery); flaw != nil {
			r = r.WithContext(context.WithValue(r.Context(), queryFlawKey{}, flaw))
		}
		next(w, r)
	}
}

func checkQuery(pattern string, known []string, text string) error {
	query, err := url.ParseQuery(text)
	if err != nil {
		return fmt.Errorf("the query cannot be read: %.100w", err)
	}
	if maps.DeleteFunc(query, func(name string, _ []string) bool { return slices.Contains(known, name) }); len(query) > 0 {
		return fmt.Errorf("%s has no parameter %.40q: it takes %s", pattern, slices.Min(slices.Collect(maps.Keys(query))), cmp.Or(strings.Join(known, ", "), "none"))
	}
	return nil
}

// decodeBody reads a request's JSON, and refuses any field that into lacks.
func decodeBody(w http.ResponseWriter, r *http.Request, mostBytes int64, into any) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, mostBytes))
	if err != nil {
		return err
	}
	return strict.JSON(body, into)
}
