// Package rest chooses the vessels that a step's rules must see, and passes over those that are just as they were.
//
// It is the first stage and the last. It takes a glance at every local track as that is stitched, wakes vessels, and makes an
// excerpt of the memory from them and their neighbours. The later stages see only that. It then joins their outcome to those that have rested.
package rest
