package rows

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"coastpic/internal/trial/score/board"
)

// scenes is a test of the core that draws random scenes, and calls board.Measure. Its generator also serves the tests beside it.
type scenes struct{ folder, test string }

func (s scenes) play(ctx context.Context, from uint64, onRun func()) ([]board.Figure, error) {
	defer onRun()
	scratch, err := os.MkdirTemp("", "scoreboard")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	path := filepath.Join(scratch, "figures.jsonl")
	cmd := exec.CommandContext(ctx, "go", "test", "-count=1", "-timeout=0", "-run=^"+s.test+"$", s.folder)
	cmd.Env = append(os.Environ(), fmt.Sprint(board.SeedSetting, "=", from), board.FileSetting+"="+path)
	if said, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s failed, or this is not the root of the source, or Go is missing: %w\n%s", s.test, err, said)
	}
	figures, err := board.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%s in %s gave no figures. If it has moved, tell the table in rows.go: %w", s.test, s.folder, err)
	}
	return figures, nil
}
