// Package fleet follows each vessel from one second's tracks to the next, through changes of id, and remembers those that are lost.
// It also knows which sites are at work, and which of them last held each vessel. It raises no alert.
package fleet
