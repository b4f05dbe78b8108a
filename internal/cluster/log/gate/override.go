package gate

import (
	"os"
	"path/filepath"
	"time"
)

const (
	overrideFile = "admit"
	// An override is for the trouble at hand. One left behind must not open the gate months later.
	overrideLifetime = 10 * time.Minute
)

// Override lets the node that keeps its logs in dir through the gate once, with its disk as it is.
// Records that only the absent nodes hold are then lost.
func Override(dir string) error {
	return os.WriteFile(filepath.Join(dir, overrideFile), nil, 0o600)
}

// TakeOverride reports whether an administrator has just overridden the gate, and uses that up.
func TakeOverride(dir string) bool {
	path := filepath.Join(dir, overrideFile)
	info, err := os.Stat(path)
	return err == nil && os.Remove(path) == nil && time.Since(info.ModTime()) < overrideLifetime
}
