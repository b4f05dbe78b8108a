package replica

import (
	"testing"

	"coastpic/internal/cluster/log"
)

// The replica that started first says when the old rules stopped. It knows nothing of the time in which it was paused or cut off.
func TestAWaitingReplicaVouchesOnlyForTheRecordsThatItSawArrive(t *testing.T) {
	set := startSets(t, bay, []*witness{{}})[0]
	await(t, "the replica to serve", func() bool { return set.Current(0) })
	const hourMs = 3_600_000
	nowMs := set.NowMs()
	r := &replica{Set: set, beganMs: nowMs - hourMs}
	read := func(stampsMs ...int64) int64 {
		f := newFollower(r, nil, 1)
		for _, stampMs := range stampsMs {
			if err := f.apply(t.Context(), decoded{Entry: log.Entry{StampMs: stampMs}}); err != nil {
				t.Fatal(err)
			}
		}
		return r.status().OthersReadMs - nowMs
	}
	if got := read(nowMs-2*hourMs, nowMs-5000, nowMs+hourMs); got != -5000 {
		t.Errorf("it was paused until -5000 ms, and says that others read up to %d", got)
	}
	if got := read(nowMs - 4000); got != -5000 {
		t.Errorf("it has only read its log again, and says that others read up to %d", got)
	}
}
