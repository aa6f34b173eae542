# Open epochs and pinned snapshots blocked while the coordinators were down

Status: fixed

Found by the model testers of the clients and of the control plane. The last two are regressions of [postponed directives](../../design/commit-cost.md#what-every-server-must-know).

| Symptom | Cause | Fix |
|---|---|---|
| `add_files` waited one `unreachable_timeout` per directory. | It asks the leader for one claim after another. | A claim waits ten `suspect_timeout`s at most, and after one has timed out, the epoch makes no further ones. |
| On more than 12 servers, `require_array` failed if the coordinators stopped within a second after a commit. | The lookup read at the newest commit, which only the witnesses had heard of. | It reads at the last commit that changed the catalog, whose publication every server gets at once. |
| So did the reads of a takeover's snapshot. | The takeover pins a commit whose publication reached only the witnesses. | Every server gets the publication of a held epoch. |

**Regression.** CI found that such a lookup missed a later `loss discard`, which changes no catalog entry. A lost name that was created again then kept its loss markers
(`test_listings_and_copies_fail_until_the_lost_names_are_discarded`). After an accepted loss, lookups therefore read at the newest commit, and every server gets each publication.

**Cost.** A commit that creates, redefines or deletes an object, or follows an accepted loss, sends one frame to every server, after it has returned. During an outage, every rank sends the records of `add_files` that a claim would have saved.

**Tests.** `SmallCommitTest.OpenEpochNeedsNoCoordinator*` and `.TakeoverInformsEveryServerOfThePublicationOfItsSnapshot`; `test_add_files_waits_for_absent_coordinators_at_most_once` in `tests/system/test_server_outages.py`.
