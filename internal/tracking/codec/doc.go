// Package codec writes a tracker's memory to bytes, and reads it back. A type has one method for both, so the two cannot disagree.
// Only the same rules can read the bytes: they hold no names and no version.
package codec
