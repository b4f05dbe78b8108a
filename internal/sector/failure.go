package sector

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
)

// Every replica runs the same steps, so a step that panicked would end them all, and again at each restart. A panic is
// therefore one more result of a step. Each later link of its chain has the same result, their cuts have no pictures,
// and all else goes on: verdicts, acts, checkpoints and history. A skip act starts the chains again.

// StepError is a panic in a step.
type StepError struct {
	Panic string
	Stack string // empty if it came with a checkpoint
}

func (e *StepError) Error() string { return "a step of the fusion has panicked: " + e.Panic }

// try returns a *StepError if work panics.
func try(work func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *StepError:
			err = value
		default:
			first, rest, _ := strings.Cut(fmt.Sprint(value), "\n")
			err = &StepError{first, rest + string(debug.Stack())}
		}
	}()
	work()
	return nil
}

// link runs a step once. If that panics, then so does every call, with a *StepError that says where it began.
func link[T any](step func() T) func() T {
	return sync.OnceValue(func() (result T) {
		if err := try(func() { result = step() }); err != nil {
			panic(err)
		}
		return result
	})
}

// panicOf returns what a link panics with, or "", for a checkpoint.
func panicOf[T any](link func() T) string {
	if err := try(func() { link() }); err != nil {
		return err.(*StepError).Panic //nolint:errorlint // try wraps nothing
	}
	return ""
}

// resumed returns a link as a checkpoint holds it.
func resumed[T any](result T, panicked string) func() T {
	return func() T {
		if panicked != "" {
			panic(&StepError{Panic: panicked})
		}
		return result
	}
}

// orElse returns a link's result, or another's if it panics.
func orElse[T any](link, other func() T) func() T {
	return sync.OnceValue(func() (result T) {
		if try(func() { result = link() }) != nil {
			return other()
		}
		return result
	})
}
