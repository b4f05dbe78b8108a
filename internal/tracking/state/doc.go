// Package state is what the stages of the tracker share: the Memory that carries over between seconds, its record of each Vessel,
// and the Moment that a step is taken at. It has those types, how they are stored, and the questions that several stages ask of them.
//
// A rule belongs in its stage, and not here. Memories share whatever has not changed, so a stage may write only to what its step owns.
package state
