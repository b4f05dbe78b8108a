package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// forksFile lists the divisions, so that a node knows all the sectors even while the others are down.
const forksFile = "divisions.json"

// ReadForks returns the divisions that a history has been through, oldest first.
func ReadForks(dir string) ([]sector.Fork, error) {
	list, err := ReadForkList(dir)
	return list.Forks, err
}

// ReadForkList returns an empty list if there has been no division.
func ReadForkList(dir string) (list ForkList, err error) {
	text, err := disk.ReadFile(filepath.Join(dir, forksFile))
	if errors.Is(err, fs.ErrNotExist) {
		return list, nil
	}
	if err != nil {
		return list, err
	}
	if json.Unmarshal(text, &list) != nil || list.Sum != sumOf(list.Forks) {
		return ForkList{}, fmt.Errorf("%s in %s is damaged", forksFile, dir)
	}
	return list, nil
}

// ForkList is the content of the forksFile.
type ForkList struct {
	Forks   []sector.Fork    `json:"divisions"`
	Sum     uint32           `json:"crc32"`
	GivenUp []coast.Division `json:"given_up,omitempty"`
}

func sumOf(forks []sector.Fork) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, forks)) }

// WriteForks replaces the list of a history.
func WriteForks(dir string, forks []sector.Fork, givenUp []coast.Division) error {
	text, _ := json.Marshal(ForkList{forks, sumOf(forks), givenUp}) // it cannot fail
	return wholefile.Write(filepath.Join(dir, forksFile), text)
}

// CopyForks gives a backup, or a restored history, the longest list that any of its sources has.
func CopyForks(sources []string, target string) error {
	var lists []ForkList
	var givenUp []coast.Division
	for _, dir := range append(slices.Clip(sources), target) {
		list, _ := ReadForkList(dir)
		news := slices.DeleteFunc(list.GivenUp, func(d coast.Division) bool { return slices.Contains(givenUp, d) })
		lists, givenUp = append(lists, list), append(givenUp, news...)
	}
	var longest []sector.Fork
	for _, list := range lists {
		if forks := slices.DeleteFunc(list.Forks, func(f sector.Fork) bool { return slices.Contains(givenUp, f.Division) }); len(forks) > len(longest) {
			longest = forks
		}
	}
	// A sector whose history stops short of a fork will reach it again, at another record, or the fork is of another history.
	for i, fork := range longest {
		if !reaches(target, fork) {
			longest = longest[:i]
			break
		}
	}
	if len(longest)+len(givenUp) == 0 {
		return nil
	}
	return WriteForks(target, longest, givenUp)
}

func reaches(dir string, fork sector.Fork) bool {
	newest := NewestOn(shelf.At(filepath.Join(dir, fork.From)))
	next := LastSequenceOf(newest) + 1
	if newest != nil && newest.StartMs < fork.AtMs {
		return next == fork.FirstSequence
	}
	// An old half that lost every disk has begun anew, and then only the new half's history bears the fork out.
	return next >= fork.FirstSequence || NewestOn(shelf.At(filepath.Join(dir, fork.To))) != nil
}
