# W-37 The console's older note could overwrite its correction

**Found by** the tester of the clients, in a real browser.

**How it showed.** In an outage of 5 to 7 s an operator saved a note, cancelled the form that hung, and saved a correction. That form closed, as saved. In 2 rounds of 8 the first note was the one that stood.

**Cause.** Each write was retried by itself, and whichever was saved last won.

**Fix.** A note or a change to a zone waits until the unanswered write that it replaces has its answer, sending that again if need be. Any stray attempt of the older one is then a repeat, by its key.
The same merge or split, made again, takes the older one's key. A write whose red notice has been dismissed is not sent again.

**Cost.** The replaced note is always saved, and stands for about a second. It is in the log of acts.

**Test.** "a note that was slow to be saved does not overwrite its correction", in `console/tests/honesty.spec.ts`. It failed first.

**Attacked.** At first a repeated note took the older one's key too, and so saved nothing if a colleague had changed it meanwhile. It now has its own.
