package directory

import "coastpic/api"

// Copy brings a sector up to one of the entries. It calls log with acts for the sector's log, and last with that entry's.
// The sector takes an act only in its turn, and answers with the number of the last entry that it has. So any
// number of nodes may copy at once.
func (s State) Copy(last *Entry, log func(api.Act) (copied int64, err error)) error {
	for next := last; ; {
		act := next.Act
		act.Entry = &api.ActEntry{Number: next.Number, After: s.Before(next.Number), Home: next.Home}
		copied, err := log(act)
		switch {
		case err != nil, next == last && copied >= last.Number:
			return err
		case copied >= last.Number:
			next = last
		default:
			next = s.After(copied)[0]
		}
	}
}
