# After `loss accept`, lost data read as zeros or as absent

Status: fixed

Found by the model testers `storage` and `control`.

A loss is marked per object id, and the names that only a lost epoch created are unknown. Each path below assumed that a lookup of
the name would fail first.

| How it showed | Fix |
|---|---|
| An array or table that was open before the loss read as zeros, or as empty. | A salvage also marks the group. Such a group answers `data_lost` instead of "absent", and the client then reads again and looks up the name without its cache. |
| An object that was declared again had no attributes, such as `scale_factor`. | The declaration of an unknown name also marks its attributes. |
| Listings of later epochs omitted the names, so `export` and a clone confirmed an incomplete copy. | A listing of the objects or the container's attributes fails unless a replacement followed the loss. |
| `verify` succeeded at later epochs. | If a group has such a marker, `verify` reads all objects as a client. |

A rollback or an import was the only replacement, and would discard the work since the loss. `loss discard` is a replacement that keeps
it. It writes each kept name again, because the replacement record also ends the losses of earlier epochs that are found later.

| Option for open handles | Verdict |
|---|---|
| the group's marker fails every absent read | objects that are created later would never be readable in part |
| the client checks the name after every absent read | an extra round trip in containers without any loss |
| the marker makes the client check | chosen |

A restart after a second loss must not go back past a full checkpoint merely because the first loss hides names. It still copies
what is listed, but then records no replacement, so those names stay lost.

**Cost.** In a container that has lost a key range, a key listing or a read of absent data takes two more round trips, and `verify`
reads a fourth copy. Reads of epochs that 0.2.0 wrote take one more round trip. After the loss of an object list, listings fail
until an operator acts, even if the lost epoch created nothing. The coordinator's write history could often prove that, but has
hashes instead of names, and no record of the empty objects that 0.4.0 created; that was not built.

**Containers from 0.2.0.** Their attributes still omitted the names of an earlier lost epoch, since `LegacyView` bypassed the check.
Every epoch of such a container now checks the legacy attribute id for a loss, at one more round trip. The new test,
`check_attributes_report_the_loss_of_an_old_epoch` in `test_upgrade.py`, also showed that a `loss discard` kept the lost values
if it was the first epoch after the upgrade; it now reads them under their legacy id. Without the fix, that test fails only on the error's
text, since its lost epoch also hides known values. `test_attributes_omit_no_name_that_a_lost_epoch_created` then gets an incomplete dictionary.

**Test.** `tests/system/test_lost_names.py`. `test_checkpoints_continue_after_a_whole_group_is_lost` in
`tests/cli/test_disk_failures.py` expected the incomplete listing; it now expects the error, and the same listing after `loss discard`.
