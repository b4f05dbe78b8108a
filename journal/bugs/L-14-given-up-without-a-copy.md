# L-14 Records were dropped for a new epoch even if their copy had failed

**How it showed.** It was found by reading.

**Cause.** The error of the copy into `given-up-TIME` was only logged. And a process made one copy at most, though another log might be given up later, with newer records.

**Fix.** The write fails with its copy, and a new process tries again. A copy is made whenever the last one lacks what is to be dropped.

**Cost.** None.

**Test.** `TestNoRecordIsGivenUpWithoutItsCopy`.

**Attacked.** Each of the first five file operations of the copy failed once in turn. Each time the copy was made whole before the write went on. A failed write to one of its files halts the process, as it should.
