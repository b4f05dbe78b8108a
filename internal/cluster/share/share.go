// Package share keeps account of who holds how much of something scarce, such as connections or memory.
//
// To refuse the newcomer when it runs out would let whoever took it all shut out the rest. So the greatest holder pays.
package share

import (
	"cmp"
	"container/heap"
	"container/list"
)

// Account is empty as its zero value. It is not safe for concurrent use.
type Account[T any] struct {
	total    int
	byName   map[string]*holder // none is without a claim
	ranking  ranking
	arrivals uint64
}

type holder struct {
	name   string
	held   int
	claims list.List // the first is given up first
	rank   int
	number uint64 // in order of arrival
}

// Claim is one item's part of the account.
type Claim[T any] struct {
	item    T
	size    int
	account *Account[T]
	holder  *holder
	place   *list.Element // nil once it is released
}

// Claim charges an item to a holder, who will give it up after those that it has already.
func (a *Account[T]) Claim(name string, item T, size int) *Claim[T] {
	h := a.byName[name]
	if h == nil {
		if a.byName == nil {
			a.byName = map[string]*holder{}
		}
		a.arrivals++
		h = &holder{name: name, number: a.arrivals}
		a.byName[name] = h
		heap.Push(&a.ranking, h)
	}
	c := &Claim[T]{item: item, account: a, holder: h}
	c.place = h.claims.PushBack(c)
	c.Resize(size)
	return c
}

// Total is what all hold together.
func (a *Account[T]) Total() int { return a.total }

// Held is what one holder has.
func (a *Account[T]) Held(name string) int {
	if h := a.byName[name]; h != nil {
		return h.held
	}
	return 0
}

// Greatest returns the item that the greatest holder gives up first, and how much that holder has: 0 if there is none.
func (a *Account[T]) Greatest() (item T, held int) {
	if len(a.ranking) == 0 {
		return item, 0
	}
	h := a.ranking[0]
	first := h.claims.Front()
	for first.Value.(*Claim[T]).size == 0 && first.Next() != nil { // to give it up would free nothing
		first = first.Next()
	}
	return first.Value.(*Claim[T]).item, h.held
}

// Resize does nothing to a claim that has been released, and nor do the methods below.
func (c *Claim[T]) Resize(size int) {
	if c.place == nil {
		return
	}
	c.account.total += size - c.size
	c.holder.held += size - c.size
	c.size = size
	heap.Fix(&c.account.ranking, c.holder.rank)
}

// Offer makes the claim the first that its holder gives up.
func (c *Claim[T]) Offer() {
	if c.place != nil {
		c.holder.claims.MoveToFront(c.place)
	}
}

// Keep makes it the last.
func (c *Claim[T]) Keep() {
	if c.place != nil {
		c.holder.claims.MoveToBack(c.place)
	}
}

// Release ends the claim.
func (c *Claim[T]) Release() {
	if c.place == nil {
		return
	}
	c.Resize(0)
	c.holder.claims.Remove(c.place)
	if c.place = nil; c.holder.claims.Len() == 0 {
		heap.Remove(&c.account.ranking, c.holder.rank)
		delete(c.account.byName, c.holder.name)
	}
}

// ranking is a heap with the greatest holder on top. Among equals, that is the one that came first.
type ranking []*holder

func (r ranking) Len() int { return len(r) }

func (r ranking) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(r[j].held, r[i].held), cmp.Compare(r[i].number, r[j].number)) < 0
}

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank, r[j].rank = i, j
}

func (r *ranking) Push(h any) {
	h.(*holder).rank = len(*r)
	*r = append(*r, h.(*holder))
}

func (r *ranking) Pop() any {
	last := (*r)[len(*r)-1]
	*r = (*r)[:len(*r)-1]
	return last
}
