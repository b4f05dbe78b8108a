# A cancellation cancels nothing

**The problem.** A ship calls, cancels, and calls again. If the last call passes for a late repeat of the first, its alert says "cancelled" ([W-520](bugs/W-520.md)).
We had ordered messages by their dates, then by their arrivals too, with exceptions for copies within 2 s and for reckoned beacons. Each fix moved the fault, since a slow clock and a slow link together can give any order.

**The test.** `TestARenewedCallSoundsWhateverTheClocksAndLinks` tells that story 300 times, through two sites with random slow clocks and links.

| option | stories that hide the call | alerts |
| --- | --- | --- |
| order by date and arrival (4f62cb78) | 22 of 300 | 653 |
| the same without its exceptions, and doubting other sites' dates | 21 of 600, in a like test | not counted |
| **no order:** a cancellation raises the alert anew, and so does each message for ten minutes | 0 of 300 | 1,170 |

**The choice.** No order. Only the caller knows, so the alert tells the operator to ask. A beacon repeats itself, and is news only once a minute.
The agent's backdating of cancellations went too, with the half second for which it held back a call from a backlog. Only a beacon's fixed texts stand it down: "MAYDAY NOT A TEST DO NOT CANCEL" had been a cancellation.

**The cost.** 79% more alerts in those stories. A true cancellation needs one more acknowledgement, and each late copy another.

**Wrong guess.** That two sectors would still list the same alerts as one. Each raises its own anew, and 10 random stories of 12 differed. The test now demands equal lists without cancellations, and with them that two sectors hide nothing, after every event.
That found a list which ended the only copy that named the vessel, in favour of a later one. It now keeps both.
