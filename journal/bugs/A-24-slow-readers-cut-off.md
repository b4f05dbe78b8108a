# A-24 Slow readers that shared a token were cut off

**How it showed.** With 12,000 vessels in one region, 60 readers of JSON on one token each took over 20 s for a picture. The node hung up on 48 of them.

**Cause.** Each held the picture of the second in which it had begun. Twenty different ones are more than [one token may hold](A-22-token-holders-memory.md), and the only remedy was to close a connection.

**Fix.** Before a long picture is sent, its handler asks whether the token has room (`share/room.go`). If not, the reader waits, holding nothing, and gets the newest picture when there is.
A picture that another of the token's readers holds costs nothing, so those that have waited go together.
Readers that are known to be slow may have half of the room, and with those that are untried three quarters. A reader that has been quick never waits.
One that has taken nothing for 5 s is not waited for, and is the first to be cut off. The bound on memory is as it was.

**Cost.** A slow reader may wait for as long as another takes over a picture. A new stream, or a request for one picture, waits only while slow readers of its own token hold three quarters of the room.
Nothing is sent on a stream while it waits.

**Tests.** `TestSlowReadersThatShareATokenAreNotCutOff`, `TestSlowReadersWaitForRoomAndNobodyWaitsForTheStalled`.

**Attacked.** A slow reader that had finished a picture asked for its next at once, and one that waited asked only four times a second. If they read different regions, the second could wait for good.
Slow readers now take the room in the order in which they asked (`TestASlowReaderThatHasJustHadAPictureWaitsBehindOneThatHasNot`). New streams of the same token still go before them.
A reader of every revision that has waited goes on from the newest second, as any slow one does.

**Again, with larger pictures.** Once tracks had `extent` and `bound_m`, the first test failed 5 runs of 6. We guessed that two pictures each took half of the room, and charged a third: it still failed.
A dump of the account showed three pictures of 1.1 MB held by slow readers, 2 MB of connections that had come since, and a quick reader's picture that put it 9 kB over. The quarter that is left for quick readers can be less than a picture.
A quick reader now pays for a live picture only once it has held it for a second, since the node keeps that picture anyway.
