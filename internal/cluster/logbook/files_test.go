package logbook

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/cluster/wholefile"
)

func TestDamageInACopyIsNamedUntilItIsMendedAndIsNeverRestored(t *testing.T) {
	var lines []string
	for i := range 9 {
		lines = append(lines, withSum(fmt.Sprintf(`{"time_ms":%d,"who":"admin"`, i)))
	}
	for name, harm := range map[string]func([]byte){
		"a bit":           func(text []byte) { text[bytes.LastIndex(text, []byte("admin"))] ^= 2 },
		"zeros":           func(text []byte) { clear(text[200:300]) },
		"the last ending": func(text []byte) { text[len(text)-1] = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			const file = "1-1" + suffix
			copyOf := func(text []byte) string {
				dir := t.TempDir()
				if err := wholefile.Write(filepath.Join(dir, file), text); err != nil {
					t.Fatal(err)
				}
				return dir
			}
			text := textOf(lines)
			harm(text)
			backup, restored := copyOf(text), t.TempDir()
			err := Join(backup, restored)
			if got, _ := readLines(filepath.Join(restored, file)); !errors.Is(err, ErrDamaged) || len(got) < 5 || !slices.Equal(union(got, lines), lines) {
				t.Errorf("a restore says %v, and gives %q", err, got)
			}
			if err := Join(copyOf(textOf(lines[:2])), backup); err != nil || !errors.Is(Check(backup), ErrDamaged) {
				t.Errorf("a backup of a node that lags says %v, and then a check says %v", err, Check(backup))
			}
			err = errors.Join(Join(copyOf(textOf(lines)), backup), Check(backup))
			if got, _ := readLines(filepath.Join(backup, file)); err != nil || !slices.Equal(got, lines) {
				t.Errorf("a backup of a sound node says %v, and leaves %q", err, got)
			}
		})
	}
}

// H-2045
func TestZerosAfterAFilesEndAreMendedByACopyThatReachesAsFar(t *testing.T) {
	text := textOf([]string{withSum(`{"time_ms":1,"who":"admin"`)})
	copyOf := func(text []byte, untilMs int64) string {
		dir := t.TempDir()
		if err := errors.Join(wholefile.Write(filepath.Join(dir, "1-1"+suffix), text), extend(dir, reach{UntilMs: untilMs})); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	backup := copyOf(slices.Concat(text, make([]byte, 300)), 5)
	for _, untilMs := range []int64{4, 5} { // the zeros may have been an entry of time 5
		if err := Join(copyOf(text, untilMs), backup); err != nil || (Check(backup) == nil) != (untilMs == 5) {
			t.Errorf("a copy that reaches %d gives %v, and then a check says %v", untilMs, err, Check(backup))
		}
	}
}
