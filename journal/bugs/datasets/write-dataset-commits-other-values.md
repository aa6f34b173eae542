# `write_dataset` commits another group's values or masked text, or redefines a repeated coordinate

Status: fixed

Found by the model testers of the connectors and of the leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two groups of `open_groups(snapshot, chunks={})` had the same values. | xarray's Dask keys omit the group, and the engine made them unique only for a container. | It also does so for groups. Doing it for every source changed the type of a snapshot's variables, which `assert_identical` compares. | `test_groups_of_a_snapshot_have_their_own_dask_blocks` |
| Masked elements of Dask blocks of text were stored as data. | The encoder read `values`, which drops the mask. | The computed blocks pass through a new variable, which makes them NaN. Masked byte strings are refused. | `test_write_dataset_keeps_or_refuses_the_masks_of_text_blocks` |
| A repeated coordinate got another `fill_value`, `chunk_shape`, layout or calendar, so the model's next launch failed, or dates changed. | The coordinate was replaced by the dataset's encoding of it. Calendars were compared on the numbers 0 and 1. | It is rewritten with its stored definition, also with `read_epoch` or `overwrite`. Calendars are compared on its values. | `test_repeated_coordinate_keeps_its_definition`, `test_calendar_that_changes_a_date_is_no_repetition` |

With `read_epoch` or `overwrite`, the call now reads the stored coordinates, as it already did without them.
