# A live owner was fenced without force after a pause

Status: fixed

- **Found by** the model tester `analysts`.
- **Symptoms.**
  1. A job was paused beyond `writer_timeout`, and `epochstore put` committed meanwhile. After the job had resumed, a second launch without
     `force` fenced it, at any time before its next checkpoint.
  2. A job passed a longer `writer_timeout` to `start_checkpointer`. Before its first checkpoint, the container's shorter one applied.
- **Causes.** Only the active run got a verdict, and only a new epoch made the owner active again. The takeover had no timeout of its own.
- **Fix (log format 7).** The leader logs `ResumeOwner` when it hears such an owner. A takeover carries the checkpointer's `writer_timeout`.
- **Cost.** A run that started during the pause is refused from the owner's next heartbeat on, instead of from its next checkpoint.
- **Tests.** `TakeoverTest.ResumedOwnerIsAliveAfterAnotherRunHasCommitted` and `WriterTimeoutOfATakeoverReplacesThatOfTheContainer`.
