# `open_array` brought a deleted array back as zeros

Status: fixed

Found by the model tester `history`.

**How it showed.** One run deleted an array while an overlapping epoch of another only opened it. Both committed, and the array
existed again, filled with zeros. An epoch with `base_epoch` could also delete an empty object that another run had created since.

**Cause.** `open_array` sent the same declaration as `require_array`, and a declaration was in no write set.

**Fix.** A rank declares an opened array only once it updates it. That declaration has `expects_object`, and the seal aborts the
epoch if the array is gone. The creation of an object that the rank does not update is a part of its write set. The part includes
the epoch number, because a constant one would make two runs conflict that create the same table.

**Second fix.** `require_array` counted as a creation only if the rank found no array. If an undecided epoch deleted the array after
that lookup and the rank wrote nothing, a third run based on that deletion did not see the new, empty array as an update. Only the
seal knows the previous catalog, so it now reports such objects, and the commit's log entry adds them to the write history.

**Rejected.** Sending all required objects with each finish: the history cannot tell a deletion from a replacement or a widened
entry, so it would abort other runs needlessly.

**Cost.** One optional field each in catalog values, seal reports and commit entries.

**Test.** `bindings/tests/test_declarations.py`; 9 of its 11 passing cases fail on 0.4.0, and the other two guard against needless aborts.
`test_creation_after_an_overlapping_deletion_counts_as_an_update` fails on 0.5.0.
