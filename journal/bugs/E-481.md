# E-481 A stray character after a call held it back

**Found by** an independent test of the clients and connectors.

**How it showed.** A call that was followed by `\` or `$CD`, and by no line ending, waited for the feed's next line. A radio may send none for hours.

**Cause.** That was too little for a joint, and too much for the end of a sentence.

**Fix.** Such a tail is ended as any whole sentence is, and the stray text also begins the next line, in case its rest comes.
The first try lost the time in the call's trailer. So a trailer now ends where another line begins.

**Test.** `TestACallDoesNotWaitForWhatHasOnlyBegunAfterIt`.

**Cost.** If the text was only noise, it spoils the next sentence, unless that is a call.
