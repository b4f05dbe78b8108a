package scrub

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"coastpic/internal/sleep"
)

// Patrol reads the blocks of a running store over and over, at a gentle pace, until it finds damage
// or the context ends.
func Patrol(ctx context.Context, storeDir string) error {
	const bytesPerS, rest = 16 << 20, 2 * time.Second
	var buffer bytes.Buffer
	for sleep.For(ctx, rest) {
		for _, folder := range foldersOf(storeDir) {
			numbers := blocksOf(folder)
			for i, number := range numbers {
				size, err := patrolBlock(folder, number, i == len(numbers)-1, &buffer)
				// JetStream may have been rewriting the block: only damage that stays counts.
				if err != nil && sleep.For(ctx, time.Second) {
					if _, err = patrolBlock(folder, number, i == len(numbers)-1, &buffer); err != nil {
						return err
					}
				}
				if !sleep.For(ctx, time.Duration(size)*time.Second/bytesPerS) {
					return nil
				}
			}
		}
	}
	return nil
}

func patrolBlock(folder string, number int, growing bool, buffer *bytes.Buffer) (size int, err error) {
	b, err := readBlock(folder, number, buffer)
	switch {
	case errors.Is(err, os.ErrNotExist): // trimmed meanwhile
		return 0, nil
	case err == nil && !growing:
		err = b.torn
	}
	return b.size, err
}
