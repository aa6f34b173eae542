# One fault during the addition of coordinators stopped the cluster

Status: fixed

- **Found by** the model tester of the control plane.

| Symptom | Cause | Fix | Test in `RosterTest` |
|---|---|---|---|
| With one of three down, starting the two added ones left no leader. | An empty voter needed three non-empty answers. | It counts empty answers once a majority of the earlier voters, which had recovered, has answered. | `AddedCoordinatorsJoinWhileAnEarlierOneIsDown` |
| The same with one full drive. | The roster's files were padded for names of 1 KiB, and five needed a second block. | No padding: seven host names fit into one block. | `CoordinatorsWithFullDrivesStoreTheAddition` |
| A restart before the added ones ran stopped the cluster for 10 s, and aborted all epochs. | The restarted one announced the count of its config, as did `coordinator replace` of an added one. | Only an added coordinator announces an addition. | `RestartBeforeTheAddedCoordinatorsStartAbortsNoEpoch` |

Counting empty answers without the condition would let a voter with an old disk and a lagging one elect a leader that lacks a commit:
`AddedCoordinatorsWaitIfAnEarlierOneMayHaveAnOldDisk`. With one of three down, the cluster still pauses between the starts of the two added ones.
A sole coordinator that restarts waits for both, since it [must not lead on an old disk](gaps-of-rosters-and-salvaged-pins.md).
