# `node add` moved the small containers onto the new servers, and filled them

Status: fixed

- **Found by** the model tester of the operations.
- **Symptom.** Twelve half-empty servers held three containers with `group_count=1`. Three added servers got all of them, and checkpoints aborted.
- **Cause.** A moved group counted with its layout's mean size, here 1/85 of the true one. Small containers use the lowest groups, and a rebalance
  moved each source's lowest groups first.
- **Fix.** A plan has a budget in bytes, for rebuilds and drains too. A group counts with its share of each container that uses it, and a server with at
  least the sum of its groups, since it reports no checkpoint size for data that it has only copied. Replicas move in a hashed order.
- **Rejected.** The servers' sizes by replica omit the next checkpoint and the readers' pins, and each plan would parse every container's reports.
- **Limit.** The groups of one container still count as equal.
- **Tests.** `SpaceMonitorTest.GroupOfASmallContainerMovesOnlyToAServerWithRoomForIt` and `AddedServerTakesNoMoreThanItsShareOfTheLowestGroups`.
