# A peer's read error marked intact coded replicas as damaged

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** two members of a 4+2 group were removed, and all reads of a third failed with `EIO` for some seconds. The servers with intact disks logged damage, and `cluster status` named them.
- **Cause:** a member answered that it lacked a fragment after any read error. The reader then concluded that all members had answered, and that the record was lost.
- **Fix:** after an I/O error, that answer waits for the next probe of the disk. If the probe fails too, the answer is `unavailable`.
- **Rejected:** answering every read error with an error. Three bad blocks would then never become a loss that an operator can accept.
- **Cost:** the answer for a bad block takes up to half of `suspect_timeout` longer.
- **Test:** `FragmentServiceTest.ReadErrorMeansAbsentDataOnlyIfTheRestOfTheDiskWorks`.
