# Restarting after lost data or a lost log

Five faults were reproduced on 0.3.0. All were in recovery paths that no fault workload exercised.

## An epoch number was reused after `cluster rebuild-log`

A suspended job had joined epoch 2 and written nothing, so no server knew of it. The rebuilt log gave 2 to the next
launch, and the first job then asked "what became of epoch 2?" and was told that it had committed.

| Option | Verdict |
|---|---|
| servers record each join before it returns | exact, but adds a manifest write on most servers to the start of every checkpoint |
| abort a range of numbers above the recorded ones | not exact, since applications choose numbers up to 2^63; and a job that counts its own epochs would be refused for the whole range |
| skip 100,000 numbers in `next_epoch` only | chosen for the numbers that the cluster hands out |
| compare the `run_id` of the decision | a requeued job has the same one, and a rebuild keeps no details of decisions |
| a client names the rebuild and the opening time of its epoch | chosen for all numbers |

**Wrong guess:** that the rebuild's id suffices. A backup of the log that lacks only a join passes every check of the
servers, so it has the same fault without any rebuild. The opening time covers that case. A dependency on a reused number
had the fault too: it counted as committed, which also exempted the other run's epoch from the base rule.

A client from before a rebuild could keep writing if none of the epochs that it knows was lost. That would need its base,
its catalog cache and its dependencies to be checked, and its credentials and ownership end anyway, so it is fenced.

## The next checkpoint kept the abandoned epochs

A "full" checkpoint replaces only what it writes.

| Option | Verdict |
|---|---|
| the first checkpoint deletes everything else | also deletes what was intact at the restart epoch, such as a grid that a setup tool wrote once |
| a storage record that hides a range of epochs | free of copying, but aggregation, salvage and catch-up would all need to know it, for an event that needs three damaged copies |
| the takeover commits a copy of the restart epoch | chosen: it is the code of rollback, and costs one read and one write of a checkpoint |

## A relaunch went back from an intact epoch

The coordinator knew the lost epochs, but not whether later ones had overwritten the lost data.

| Option | Verdict |
|---|---|
| `loss accept` checks the newest epoch | later increments can repair it after that |
| servers report the loss markers that each epoch shows | a marker of unknown extent covers unwritten chunks, and servers know no shapes |
| the launch reads the candidates, newest first | chosen: exact by definition; it ends with the first full checkpoint |

`loss accept` also named only the epoch before *all* losses. With an old loss that was overwritten and a new one, it
named none, and the intact epochs between them could expire. It now names the epoch before each loss.

## The pin of a killed restart, and rollback over lost metadata

The takeover ends the previous owner's pin in log format 4 only, since a coordinator that replays older entries must
reach the state of one that starts from a snapshot. Rollback listed the current attributes with their values only to
learn their names. It failed in the same way for a lost object definition; it now lists both without needing the values.

## Names that a lost epoch may have created

**Wrong guess:** that the copy ends every loss. A review with the loss of a whole epoch found two more faults. The
catalog keeps its loss marker forever, so the servers refused each new name as lost, while a client's listing of the
catalog said that it was absent: every checkpoint with a new object aborted. 0.3.0 had been spared only while lost
definitions made that listing fail. And a client that does see the loss marks the new object's unwritten parts as lost.

| Option | Verdict |
|---|---|
| the copy erases the catalog's marker | the surviving groups still hold data under the unknown names, which would reappear when a name is used again |
| a record that erases all objects of a group | the cleanest, and it would free that data, but every reader, aggregation and salvage must look it up |
| the coordinator records losses and replacements | it does not know losses accepted by 0.3.0, and a snapshot needs the values of its own epoch |
| the copy stores its epoch as a record, and a listing can ask for later losses | chosen; a name that only earlier losses hide is absent, and is erased when it is declared |

The data of the unknown names took space until [a later fix](../bugs/losses/unnamed-records-remain.md). A listing that a
loss may have shortened no longer proves that a name is absent.

**Wrong guess:** that erasing an absent name is harmless. Two overlapping epochs that create the same name both erase
it, and the later removed the earlier one's committed writes. An epoch limit on the tombstone would let both commit, but
changes what storage must interpret; the declaration instead states that it expects no object, and the seal aborts it.

A second loss showed that the candidates must reach below the last full checkpoint, which can itself be the lost epoch.
