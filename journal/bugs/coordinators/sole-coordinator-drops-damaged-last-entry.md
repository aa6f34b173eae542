# A sole coordinator drops a damaged last log entry

Status: fixed

- **Status: fixed.**
- **Found by** reading.
- **Symptom.** After damage to the last frame, the coordinator started without a committed entry.
- **Cause.** That damage looks like a torn write, and a sole coordinator has no peer to recover from.
- **Fix.** It makes an empty record durable after each other one, before the entry counts. Damage is then followed by a valid
  frame, and the start fails with `corruption`.
- **Cost.** A second flush per log write, only with one coordinator.
- **Test.** `ReplicatedLogTest.SoleVoterDoesNotTakeADamagedLastEntryForATornWrite`.
