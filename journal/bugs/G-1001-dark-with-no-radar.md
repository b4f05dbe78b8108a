# G-1001 With no radar at all, ships turned `dark`

**Found** by following the guides with one AIS receiver.

**How it showed.** A ship that was heard every 75 s was `dark` after 61 s, lost `unconfirmed`, and tripped a zone for dark vessels.

**Cause.** The flag went by the age of the fix alone.

**Fix.** Until a radar or a camera has measured the vessel since its broadcast was due, it is only `Overdue`, and its track says `unconfirmed`. Zones, exemptions and feeds all read that flag.
Inside the tracker the old fix is trusted as little as before. Otherwise a stale fix at one receiver would be a namesake of the fresh one at another.

**Test.** `TestAShipWithALateBroadcastIsDarkOnlyIfItIsSeen`.

**Cost.** One bit in a checkpoint's vessel.
