// Package scratch keeps the large working space of a step from being garbage every second.
package scratch
