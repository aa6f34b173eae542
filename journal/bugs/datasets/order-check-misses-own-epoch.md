# The check of a coordinate's order missed what undecided epochs had written

Status: fixed

Found by the model tester of the clients and connectors.

**Symptom.** Each of these committed, and gave another array the wrong labels:

- An epoch wrote `lat` and `depth` with `require_array`, and then a dataset with a reversed `lat`.
- The later of two open epochs was written first. That also hid another length of a dimension, or a scalar coordinate.
- An epoch wrote the reversed `lat` alone, and then a variable with it.
- A two-dimensional coordinate was reversed, and its equal labels differed by rounding errors.

**Cause.** An open epoch cannot be read, and only datasets left a record of their coordinates. The check ran when a dataset was written, and only against the newest such record.
The tolerance was a part of the smallest difference between any two labels, which noise makes tiny.

**Fix.** Each epoch of one writer [logs the changes of its arrays](../../design/coordinate-log.md), and the commit replays them. A second tolerance follows the distance between neighboring cells.

**Tests.** `test_later_open_epoch_that_was_written_first_is_checked` and those after it in `bindings/tests/test_coordinate_changes.py`.
