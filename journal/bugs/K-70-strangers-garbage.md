# K-70 On a busy machine, strangers grew a node by over 200 MiB

**Found by** a run of CI under a load of about 150, where `TestAStrangerCannotTakeANodesMemory` saw 247 MiB. Alone it saw 97 to 122.

**Cause,** by reading. Strangers may hold 96 MiB. A connection's charges are released when it is closed, but its 250 handlers must each still run before their stacks and buffers are free, and new connections take the room meanwhile. The busier the machine, the longer both are alive.

**Fix.** Beyond 16 on one connection, a request is charged three times as much until it shows a good token. Charging every stranger's request so was rejected: the console's page is loaded without a token, by 400 desks at once.

**Result.** The node grew by 41, 41 and 47 MiB under a load of about 90. The test is unchanged.

**Cost.** A client without a token that keeps hundreds of requests open on each connection is cut off sooner.
