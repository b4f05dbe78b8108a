package sector

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// PanicAtAct makes the watch's step panic when it is given an act with some text, until the test ends.
func PanicAtAct(t *testing.T, text string) {
	t.Cleanup(func() { advanceWatch = (*alerts.Memory).Advance })
	advanceWatch = func(before *alerts.Memory, second alerts.Second) (*alerts.Memory, []api.Alert) {
		if slices.ContainsFunc(second.Acts, func(act api.Act) bool { return act.Text == text && act.SetAside == "" }) {
			panic("poison")
		}
		return before.Advance(second)
	}
}
