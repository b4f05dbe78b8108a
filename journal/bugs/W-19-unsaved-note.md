# W-19 A note that was not saved looked saved

**How it showed.** An operator pressed Save while the cluster could not be reached, and clicked elsewhere. The write failed 20 s later,
and nothing said so.

**Cause.** The failure was kept in the form, which was gone.

**Fix.** The logbook keeps every write that is not confirmed. A notice shows each that failed, with its text, until it is saved,
replaced or dismissed. Sending it again uses the same key, so it counts once.

**Cost.** None.

**Test.** In the browser: "a note that could not be saved says so, though the operator has turned to another vessel".

**Attacked.** In the browser, the cluster refused the note with a 409 two seconds after the operator had turned away. The notice showed it, with its text.
