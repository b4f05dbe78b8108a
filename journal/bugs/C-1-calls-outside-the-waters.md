# C-1 "Your waters" hid a call for help

**Found by** an independent test of the console, in a browser.

**How it showed.** A call 200 m outside the watched waters had no row, notice or mark, under a green Live.

**Cause.** All of those read one list, which was fetched for the watched waters.

**Fix.** A console that watches some waters also fetches the whole coast's calls. It marks them, and has a notice of those that nobody has acknowledged. They make no sound, since another desk has them. The cost is one more request a second from such a console.

**Test.** "A call outside the watched waters is told, and marked", in `console/tests/misleading.spec.ts`.
