package logbook

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// ErrDamaged says that some of a copy's entries cannot be read. All the others have been.
var ErrDamaged = errors.New("damaged entries of the logbook are left out")

const sumField = `,"crc32":`

// withSum closes a JSON object with a checksum of all that comes before it.
func withSum(open string) string {
	return fmt.Sprintf("%s%s%d}", open, sumField, crc32.ChecksumIEEE([]byte(open)))
}

// sealed returns a value as a line with a checksum.
func sealed(value any) string {
	text, _ := json.Marshal(value) // it has no field that could fail
	return withSum(string(text[:len(text)-1]))
}

// filesIn returns the names of a copy's files, oldest first.
func filesIn(dir string) (names []string, _ error) {
	files, err := disk.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), suffix) {
			names = append(names, file.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return names, err
}

// content is the lines of one file.
type content struct{ sound, damaged []string }

// readContent finds none in a file that does not exist.
func readContent(path string) (c content, _ error) {
	text, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if err != nil {
		return c, err
	}
	for line := range strings.SplitSeq(strings.TrimSuffix(string(text), "\n"), "\n") {
		if open, _, _ := strings.Cut(line, sumField); withSum(open) == line {
			c.sound = append(c.sound, line)
		} else {
			c.damaged = append(c.damaged, line)
		}
	}
	return c, nil
}

// readLines passes over those that are damaged.
func readLines(path string) ([]string, error) {
	c, err := readContent(path)
	return c.sound, err
}

// union sorts lines by their times, since they begin with those.
func union(lines ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lines...))))
}

func textOf(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }

func (c content) isWithin(lines []string) bool {
	return len(lines) > 0 && len(union(c.sound, lines)) == len(union(lines))
}

// mendedBy reports whether sound lines have all that a file had. Each copy of a file begins with the same record, so a longer one does.
func (c content) mendedBy(lines []string) bool {
	return c.isWithin(lines) && len(textOf(lines)) >= len(textOf(slices.Concat(c.sound, c.damaged)))-1 // the last line ending may be what is damaged
}

// addLines gives a file those that it lacks. Damage that they do not mend stays, so that it can still be found.
// Whole lines are those of a sound copy that reaches as far. They mend damage of any length, such as zeros after the end.
func addLines(path string, lines []string, whole bool) error {
	kept, err := readContent(path)
	if err != nil {
		return err
	}
	all := union(kept.sound, lines)
	if len(kept.damaged) > 0 && (kept.mendedBy(lines) || whole && kept.isWithin(lines)) {
		return wholefile.Write(path, textOf(all))
	} else if slices.Equal(all, kept.sound) {
		return nil
	}
	return wholefile.Write(path, textOf(append(all, kept.damaged...)))
}

// Join adds one copy's entries to another, and takes none away. It mends the second, and names damage in the first that the second does not make good.
func Join(from, to string) error {
	var damage error
	reached, _ := readReach(from) // first, since a running node's copy grows. A damaged one adds nothing
	had, _ := readReach(to)
	reachesAsFar := had.UntilMs != 0 && reached.UntilMs >= had.UntilMs
	names, err := filesIn(from)
	for _, name := range names {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		ours, readErr := readContent(source)
		if err = cmp.Or(err, readErr, addLines(target, ours.sound, reachesAsFar && len(ours.damaged) == 0)); len(ours.damaged) > 0 {
			if theirs, _ := readLines(target); !ours.mendedBy(theirs) { // addLines has told of any error
				damage = errors.Join(damage, fmt.Errorf("%s: %w", source, ErrDamaged))
			}
		}
	}
	if err == nil && Exists(from) {
		err = cmp.Or(disk.MkdirAll(to, 0o700), extend(to, reached))
	}
	return cmp.Or(err, damage)
}

// Exists reports whether there is a copy, if only an empty one.
func Exists(dir string) bool {
	_, err := disk.Stat(dir)
	return err == nil
}

// Check names each damaged file of a copy.
func Check(dir string) error {
	names, err := filesIn(dir)
	for _, name := range names {
		path := filepath.Join(dir, name)
		c, readErr := readContent(path)
		if err = errors.Join(err, readErr); len(c.damaged) > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %w", path, ErrDamaged))
		}
	}
	return err
}
