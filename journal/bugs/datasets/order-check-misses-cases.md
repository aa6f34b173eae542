# Four more ways in which a dataset relabelled the stored variables

Status: fixed

Found by the model tester of the clients and connectors.

| Symptom | Cause | Fix |
|---|---|---|
| Two threads, or two handles of one client, committed opposite orders. With threads, the retry of a taken epoch number had exposed it. | Epochs of one run do not conflict, and each handle had its own record of undecided coordinates. | The handles share that record, and a client's `write_dataset(container, ...)` calls commit one at a time. |
| Station names of a classic NetCDF file were reordered. | They have a further dimension of characters. | The check joins the characters. |
| A descending `linspace` swapped the hemispheres. | The sorted values had to be equal in every bit. | They may differ by a twentieth of the smallest spacing. |
| Storing `temperature.isel(z=0)` replaced the coordinate `z` of all variables by a scalar. | A coordinate of another shape counted as new values. | A coordinate keeps its dimensions while another array has them all. The first fix covered only a dimension's own coordinate, until another model tester stored a section of `lat(y, x)`. |

**Cost.** A client's threads no longer write datasets to one container in parallel; in 0.9.0 most such calls raised `ConflictError`. A selection that carries a stored coordinate needs `drop_vars`.

**Tests.** `bindings/tests/test_coordinate_changes.py`.
