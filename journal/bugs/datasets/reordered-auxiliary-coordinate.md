# `write_dataset` relabels stored variables if it reorders a coordinate that is no stored dimension coordinate

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** A program wrote one variable, flipped or sorted, with a coordinate such as `lat(y, x)`, `name(station)` or `ocean/x(x)`. That committed, and the container's other variables had the new labels.
So did a dimension coordinate with a NaN, or one whose previous order was in an undecided epoch.

**Cause.** The check covered only variables with the name of their one dimension, and read the previous order from the newest snapshot.

**Fix.** It covers every coordinate, and finds the axes along which its values moved. The container's handle remembers the coordinates of its undecided epochs, and both they and the stored one count. Where the dataset has an index, only that decides.

A second model tester broke the first fix: it trusted an aborted epoch's order, ignored dimension names, and refused a mask that had moved under an unchanged index.

**Limits.** It does not remember a coordinate that is a Dask array above 16 MiB. New values are still an ordinary update, such as longitudes that are converted and then sorted. After an epoch that reordered a coordinate
was aborted by the coordinators, a partial write in the stored order can be refused until the next commit.

**Cost.** With one writer, each call copies the dataset's coordinates, and keeps the copy until a later call.

**Tests.** `test_any_reordered_coordinate_is_refused` and the two after it in `bindings/tests/test_dataset_round_trips.py`.
