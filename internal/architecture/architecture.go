// Package architecture has only tests, of rules that hold across the tree: who may import whom,
// what arithmetic gives the same bits on every replica, and that the documents' links lead somewhere.
package architecture
