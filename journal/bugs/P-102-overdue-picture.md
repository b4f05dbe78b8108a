# P-102 An overdue final was answered 404

**Found by** an independent audit of what clients saw under faults.

**How it showed.** Under overload, finals 14 s old were "not kept", and were served later.

**Cause.** Any version beyond the newest announced was taken for absent.

**Fix.** One whose cut is due gets 503.

**Test.** `TestAFinalThatIsOverdueIsNotCalledAbsent`. On overloaded nodes none of 98 requests now gets 404.

**Cost.** None.
