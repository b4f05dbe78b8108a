// Package kin keeps which ids the pictures have linked to a vessel that has a class, so that a scope can hide them all.
//
// A track's `was`, `maybe_was` and `part_of` lapse, and the watch forgets a lost vessel, but history keeps the tracks for weeks.
// So each link is written down when it is first seen. The record says nothing of who is hidden: Of follows the links from the
// vessels that have a class now. It is pure (journal/lasting-links.md).
package kin

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"coastpic/api"
)

// Link says that an id may stand for the vessel that had another id, Of, or an MMSI. One with neither only says that it had a class.
type Link struct {
	ID, Of string
	MMSI   uint32
	// Class is the one for whose sake it was kept. Each has its own room.
	Class api.Class
	// Guess means that the id came later, and had no class itself. No link starts from a guess, or they would spread through a harbour.
	Guess bool
	// Doubted means that the id has come out of the vessel again, and is shown beside it. The two may have changed places.
	Doubted bool
	// Piece means that the id was a piece of a ship, and never outlasted that.
	Piece bool
	// FromMs is when it was first seen, and ShownMs, to within a minute, when the id last was.
	FromMs, ShownMs int64
	// ApartMs is set once the two have proved to be two vessels. The link still holds for the time before.
	ApartMs int64
}

// IsCertain tells a link that withholds even a call for help.
func (l *Link) IsCertain() bool { return !l.Guess && !l.Doubted }

// Record is one sector's. It is never changed in place, and its zero value is empty.
type Record struct {
	Links []Link // in order of ID, Of and MMSI
	// ForgottenMs has, for a class that has outgrown its room, the time up to which its vessels may have had other ids.
	ForgottenMs map[api.Class]int64
}

func compare(a, b Link) int {
	return cmp.Or(strings.Compare(a.ID, b.ID), strings.Compare(a.Of, b.Of), cmp.Compare(a.MMSI, b.MMSI))
}

// LinksOf returns those of one id.
func (r Record) LinksOf(id string) []Link {
	first, _ := slices.BinarySearchFunc(r.Links, id, func(l Link, id string) int { return strings.Compare(l.ID, id) })
	last := first
	for last < len(r.Links) && r.Links[last].ID == id {
		last++
	}
	return r.Links[first:last]
}

// Always is the period of an id that has not proved to be another vessel's.
var Always = api.Period{ToMs: math.MaxInt64}

// leadMs is how long a track may have been a vessel's before a picture linked the two.
const leadMs = 30_000

func (l *Link) period() api.Period {
	switch {
	case l.ApartMs == 0:
		return Always
	case !l.Guess:
		return api.Period{ToMs: l.ApartMs}
	}
	return api.Period{FromMs: l.FromMs - leadMs, ToMs: l.ApartMs}
}

// Span returns the least period that holds two, either of which may be empty.
func Span(a, b api.Period) api.Period {
	if a.ToMs == 0 || b.ToMs == 0 {
		return cmp.Or(a, b)
	}
	return api.Period{FromMs: min(a.FromMs, b.FromMs), ToMs: max(a.ToMs, b.ToMs)}
}

// Of returns the ids that some links lead to from some vessels, each with the time during which it may have stood for one.
// The function gives that time for the vessels' own MMSIs and ids, and an empty one for any other.
func Of(links []Link, vessels func(mmsi uint32, id string) api.Period) map[string]api.Period {
	found, byOf := map[string]api.Period{}, map[string][]*Link{}
	var follow func(l *Link, during api.Period)
	follow = func(l *Link, during api.Period) {
		own := l.period()
		own = api.Period{FromMs: max(own.FromMs, during.FromMs), ToMs: min(own.ToMs, during.ToMs)}
		if own.ToMs <= own.FromMs || Span(found[l.ID], own) == found[l.ID] {
			return
		}
		found[l.ID] = Span(found[l.ID], own)
		for _, next := range byOf[l.ID] {
			follow(next, found[l.ID])
		}
	}
	for i := range links {
		byOf[links[i].Of] = append(byOf[links[i].Of], &links[i])
	}
	for i := range links {
		follow(&links[i], vessels(links[i].MMSI, links[i].Of))
	}
	return found
}
