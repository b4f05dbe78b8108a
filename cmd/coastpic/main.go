// Command coastpic fuses coastal sites' track reports into one honest picture.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"coastpic/internal/coast"
)

// version is that of the newest release in CHANGELOG.md. make/release reads it here.
const version = "0.9.0"

// root is the program. Each command adds itself from its own file.
var root = &cobra.Command{
	Use:           "coastpic",
	Short:         "One trustworthy picture of every vessel along a coast",
	Version:       version,
	SilenceUsage:  true,
	SilenceErrors: true,
}

// chapters sorts the commands in the help by who needs them.
var chapters = []struct{ title, commands string }{
	{"Start", "demo up init node found"},
	{"Connect sensors and displays", "site feed"},
	{"Administer", "status credential logbook apply-sites remove-site quarantine release limits"},
	{"Change the nodes", "add rebalance move drain divide"},
	{"Back up and recover", "backup restore verify admit confirm-time skip cross"},
	{"Work offline", "fuse convert"},
	{"Put it on trial", "simulate score drill bench load tally check faults siege"},
}

func sortIntoChapters() {
	for _, chapter := range chapters {
		root.AddGroup(&cobra.Group{ID: chapter.title, Title: chapter.title + ":"})
		for _, command := range root.Commands() {
			if slices.Contains(strings.Fields(chapter.commands), command.Name()) {
				command.GroupID = chapter.title
			}
		}
	}
}

func main() {
	sortIntoChapters()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "coastpic:", err)
		os.Exit(1)
	}
}

// readLayout reads a coast file and tiles it.
func readLayout(path string) (*coast.Layout, error) { return readLayoutBy(coast.Parse, path) }

// readStoredLayout is readLayout for the file that a cluster runs with, which may have flaws that an earlier release let pass.
func readStoredLayout(path string) (*coast.Layout, error) {
	return readLayoutBy(func(text []byte) (coast.Coast, error) {
		c, _, err := coast.ParseStored(text)
		return c, err
	}, path)
}

func readLayoutBy(parse func([]byte) (coast.Coast, error), path string) (*coast.Layout, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the coast file: %w", err)
	}
	c, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return coast.NewLayout(c), nil
}
