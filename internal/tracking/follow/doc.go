// Package follow gives each group that association has made its vessel's record, and brings up to date what that follows from second to second:
// its feeds, its last fix, its broadcast, and which of its sources are copies of others.
package follow
