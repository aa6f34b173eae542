# `loss accept` discarded intact data after space had been freed

- **Found by** the model tester `repairs`, in the unreleased [salvage by digests](bug-aggregated-epochs-declared-lost.md).
- **Symptom:** a proof lacked space. The operator freed space and accepted the loss 1 s later, which lost an epoch with two intact copies of each byte.
- **Cause:** the acceptance started a salvage at once, whose first merge applied it before any proof.
- **Fix:** if the last proof lacked space, the acceptance applies only to the merge after new proofs.
- **Cost:** such an acceptance reads the group up to four more times.
- **Limit:** if the proof still lacks space, the loss is accepted without it.
- **Test:** `UnprovenLossTest.AcceptanceWaitsForAnotherProof`.
