// Package architecture has only tests, of rules that hold across the tree: who may import whom,
// and what arithmetic gives the same bits on every replica.
package architecture
