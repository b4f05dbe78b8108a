# A-19 Consoles that loaded the page together were cut off

**How it showed.** 400 connections from one address each asked for three of the page's files, and had not yet read them, as on a slow link. The node hung up on 59.

**Cause.** The page is fetched without a token, so since A-1 it is charged to the strangers' 48 MiB. The file server gave each request a buffer of 32 KiB of its own.

**Fix.** All are sent the same bytes, which are charged once. None of the 400 was then cut off. There is room for some 2,500 such requests at one node.

**Cost.** A node keeps the page's 3 MB in memory. It sends an asset whole, also when a range is asked for.

**Test.** `TestAllWhoLoadThePageShareItsBuffers`.

**Attacked.** 400 browsers at one address loaded the whole page at 200 kB/s. Over HTTP/2 none failed. Over HTTP/1.1, where each opens several connections, 54 files were cut off while idle connections were kept.
A stranger's idle connection of HTTP/1.1 now goes first, and none then failed (`TestABrowserLosesAnIdleConnectionBeforeOneThatBringsAFile`).

**Attacked** again, by taking that rule out: its test then fails.
