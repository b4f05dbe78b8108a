package virtual

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/internal/cluster/disk"
)

// The same calls are made on a real folder, and must have the same outcomes.
func TestADiskBehavesAsTheRealOneDoes(t *testing.T) {
	names := rapid.SampledFrom([]string{"a", "b", "a/a", "a/b", "b/a"})
	flags := rapid.SampledFrom([]int{os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_CREATE, os.O_WRONLY | os.O_CREATE | os.O_EXCL, os.O_WRONLY | os.O_APPEND})
	top := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		actual, _ := os.MkdirTemp(top, "")
		simulated := actual + "-simulated"
		defer NewDisk().Mount(simulated)()
		for range 40 {
			one, other, flag := "/"+names.Draw(t, "one"), "/"+names.Draw(t, "other"), flags.Draw(t, "flag")
			data, offset := rapid.SliceOfN(rapid.Byte(), 1, 9).Draw(t, "data"), rapid.Int64Range(0, 12).Draw(t, "offset")
			calls := []func(dir string) error{
				func(dir string) error { return disk.MkdirAll(dir+one, 0o700) },
				func(dir string) error { return disk.WriteFile(dir+one, data, 0o600) },
				func(dir string) error { return disk.Remove(dir + one) },
				func(dir string) error { return disk.RemoveAll(dir + one) },
				func(dir string) error { return disk.Rename(dir+one, dir+other) },
				func(dir string) error {
					file, err := disk.OpenFile(dir+one, flag, 0o600)
					if err != nil {
						return err
					}
					_, _ = file.Seek(offset, io.SeekStart)
					_, err = file.Write(data)
					return errors.Join(err, file.Truncate(offset+5), file.Close())
				},
			}
			call := calls[rapid.IntRange(0, len(calls)-1).Draw(t, "call")]
			want, got := outcome(call(actual))+listing(actual), outcome(call(simulated))+listing(simulated)
			if got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

func outcome(err error) string { return fmt.Sprint(err == nil, errors.Is(err, fs.ErrNotExist)) }

func listing(path string) string {
	content, _ := disk.ReadFile(path)
	entries, _ := disk.ReadDir(path)
	for _, e := range entries {
		content = fmt.Appendf(content, "%s(%s)", e.Name(), listing(path+"/"+e.Name()))
	}
	return string(content)
}

func TestAPowerCutKeepsWhatWasSyncedAndAnyBeginningOfTheRest(t *testing.T) {
	dir, seen := t.TempDir(), map[string]bool{}
	d := NewDisk()
	defer d.Mount(dir)()
	file, err := disk.Create(dir + "/draft")
	if err != nil {
		t.Fatal(err)
	}
	_, first := io.WriteString(file, "ab")
	synced := file.Sync()
	_, second := io.WriteString(file, "cd")
	if err := errors.Join(first, synced, second, disk.Rename(dir+"/draft", dir+"/whole")); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(300) {
		image := d.Image()
		image.LosePower(rand.New(rand.NewPCG(seed, 0)))
		unmount := image.Mount(dir + "-after")
		seen[listing(dir+"-after")] = true
		unmount()
	}
	want := []string{"draft(ab)", "draft(abc)", "draft(abcd)", "whole(ab)", "whole(abc)", "whole(abcd)"}
	if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, want) || listing(dir) != "whole(abcd)" {
		t.Errorf("the images were left with %q, and the disk with %s", got, listing(dir))
	}
}
