# A coded read timed out if one decoding took longer than `unreachable_timeout`

Status: fixed

Found by a model tester of that day's fixes. It was a regression of the fix for [a read that ignored its timeout](coded-read-ignores-timeout.md), and was never released.

**Symptom.** Two members of a 4+2 group are dead, and a third has a slow link. With a timeout of 4 s, a read failed after 5 s, although four members delivered bytes throughout.

**Cause.** An abandoned degraded request counted as a failed decoding, and no longer suspended the item's timeout.

**Fix.** Degraded requests suspend the timeout while their group has k members, until a member has answered that it cannot decode the item. A first version kept that right for requests that were not yet abandoned,
so a read whose decoders were all cut off from their peers never ended. A second model tester found that.

**Test.** `CodedReadTest.ASlowDecodingDoesNotTimeOut` and `TimesOutIfThePeersOfEveryDecoderAreCutOff`.
