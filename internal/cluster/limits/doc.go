// Package limits bounds what any one client can take of a node: connections, memory, processor time and streams.
// Each is charged to the holder of a credential, so that a greedy client slows only itself.
package limits
