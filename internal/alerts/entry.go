package alerts

import "coastpic/internal/alerts/book"

// Entry is an operator's act in the Book.
type Entry = book.Entry
