# E-902 Unread AIS messages hid calls and buoys

**How it showed.** MAYDAY as a routine text (message 8) raised nothing. A buoy that sent message 28 was a dark vessel.

**Fix.** The free texts of messages 6, 8, 25 and 26 are read as safety texts are, and message 28 as 21 is. In 138,000 lines of three real recordings, that adds no alert.
Other binary messages are still unread, as are the positions in messages 4, 11 and 17.

**Tests.** `TestTheTextOfABinaryMessageIsReadAsASafetyTextIs`, `TestAnAidsShortReportShowsItUnlessItIsVirtual`.
