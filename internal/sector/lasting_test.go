package sector_test

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/sector"
)

// addFields notes the kind of everything that gob stores of a type, by its path.
func addFields(kinds map[string]string, path string, of reflect.Type, within ...reflect.Type) {
	switch of.Kind() {
	case reflect.Pointer:
		addFields(kinds, path, of.Elem(), within...)
	case reflect.Slice:
		addFields(kinds, path+"[]", of.Elem(), within...)
	case reflect.Array:
		addFields(kinds, fmt.Sprintf("%s[%d]", path, of.Len()), of.Elem(), within...)
	case reflect.Map:
		addFields(kinds, path+"{key}", of.Key(), within...)
		addFields(kinds, path+"{}", of.Elem(), within...)
	case reflect.Struct:
		for field := range of.Fields() {
			if field.IsExported() && !slices.Contains(within, of) {
				addFields(kinds, path+"."+field.Name, field.Type, append(within, of)...)
			}
		}
	default:
		kinds[path] = strings.TrimRight(of.Kind().String(), "0123456789") // gob stores no width
	}
}

// Gob passes over a field that it does not know, so to rename one would silently lose what users have stored in it.
// A new field must be added to the list, since merely to export one stores it for good. Take a line out only with the feature that it was for.
func TestEveryFieldThatAReleaseStoredIsStillRead(t *testing.T) {
	kinds := map[string]string{}
	addFields(kinds, "", reflect.TypeFor[sector.Lasting]())
	for line := range strings.Lines(string(must(os.ReadFile("testdata/lasting.fields")))) {
		path, kind, _ := strings.Cut(strings.TrimSpace(line), " ")
		if kinds[path] != kind {
			t.Errorf("snapshots hold Lasting%s as %s, and this program reads it as %q", path, kind, kinds[path])
		}
		delete(kinds, path)
	}
	for _, path := range slices.Sorted(maps.Keys(kinds)) {
		t.Errorf("snapshots would now hold a new field. If that is meant, add to testdata/lasting.fields: %s %s", path, kinds[path])
	}
}
