# `loss accept` discarded intact data after space had been freed

Status: fixed

- **Found by** the model tester `repairs`, in the unreleased [salvage by digests](aggregated-epochs-declared-lost.md).
- **Symptom:** a proof lacked space. The operator freed space and accepted the loss 1 s later, which lost an epoch with two intact copies of each byte.
- **Cause:** the acceptance started a salvage at once, whose first merge applied it before any proof.
- **First fix:** if the last proof lacked space, the acceptance applied only after new proofs. If those lacked space too, the loss was accepted.

## Acceptance without a proof

The model fixer `salvage` repeated that limit on real servers of 0.6.0: 20 MiB of released versions kept the proof from fitting, while the
accepted loss fitted, and discarded an epoch with two copies of each byte. A simulated server also discarded an epoch whose missing file
had returned between the report and the acceptance.

- **Cause:** a proof wrote the whole union before it compared the digests, and its `no_space` counted as a failed comparison.
- **Fix:** a proof stores only the indexes (`Import::omit_payloads`), and is repeated with the payloads if it succeeds. A proof that ends
  with an error reports no loss, and one that succeeds withdraws the report. Every acceptance follows new proofs.
- **Cost:** a proven union reads each copy twice more, and an acceptance up to 15 times more. A group whose complete union does not fit
  stays unavailable, as `repair_failed`, until a member has the space.
- **Tests:** the three of `UnprovenLossTest` fail without the fix.

## A regression of that fix

The model tester `unions` showed that a real loss could no longer be accepted beside 38 MB of released 32-byte values, since indexes contain such values.
A proof now digests and frees its indexes in steps of an eighth of the available space, at one sync per step.
The test is `RecordMergerTest.ProofFitsInLessSpaceThanTheIndexes`.
