package watch

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"coastpic/api"
)

// A reader leaves a silent stream for another node. But when the replicas are late no node has a newer picture, and thousands of
// new connections only make them later. So a stream says so, to a reader that accepts that. journal/many-consoles.md has the figures.

const (
	// Readers leave after 1.5 s, and a heartbeat may pass before every replica has been heard.
	lateAfter   = 1100 * time.Millisecond
	noticeEvery = 2 * heartbeat
)

// A notice is a frame of no length, or a comment among events.
const lateFrame, lateComment = "\x00\x00\x00\x00", ": late\n\n"

// noticeFor returns what tells a reader that the pictures are late, or "" if it has not asked for that.
func noticeFor(r *http.Request, f form) string {
	switch {
	case !strings.Contains(strings.Join(r.Header.Values("Accept"), ","), api.LateNoticeType):
		return ""
	case f.isCompact():
		return lateFrame
	}
	return lateComment
}

// isLate reports whether each of some replicas has said that it has no new second, lately and since one was due.
// One that cannot be heard may be serving the other nodes.
func (f *feed) isLate(replicas []string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(node string) bool {
		at := f.replicas[node].at
		return at.Sub(f.secondAt) < lateAfter || time.Since(at) >= silentReplica
	})
}

// claimNotice reports whether the streams are due to be woken for another notice.
func (f *feed) claimNotice() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.noticedAt) < noticeEvery {
		return false
	}
	f.noticedAt = time.Now()
	return true
}

func (h *Hub) isLate(s *waters) bool { return s.feed.isLate(h.config.Replicas(s.index)) }

// sayIfLate says nothing while this node has a picture to make or to skip to, since another node may be quicker at that.
func (f *follower) sayIfLate(out *http.ResponseController) error {
	isAlive := func(region int) bool { return f.progress[region].alive }
	isNodesToDo := func(region int) bool {
		p := &f.progress[region]
		return p.alive && (p.encoding != nil || p.skip || !f.hub.isLate(f.hub.sectorOf(region)))
	}
	if f.notice == "" || time.Since(f.wroteAt) < heartbeat || !slices.ContainsFunc(f.regions, isAlive) || slices.ContainsFunc(f.regions, isNodesToDo) {
		return nil
	}
	return f.flushed(out, func() error {
		_, err := io.WriteString(f.body, f.notice)
		return err
	})
}
