# Time bounds got the units of another NetCDF group

Status: fixed

Found by the model tester `datasets`, whose script is lost; reproduced from its description.

**Symptoms.** The root's `time_bnds` was decoded with the units of `ocean/time`, in the engine and in the Zarr export. Importing
a group therefore moved stored bounds. Rewriting `ocean/time` did not protect `ocean/time_bnds`. A new variable that had copied
the attributes of `time` moved the bounds too.

**Cause.** Readers and writers took `bounds = "time_bnds"` for a full name, and the first variable in alphabetical order won.

**Fix.** One rule, `link_time_bounds` in `src/archive/dataset_rules.h`, serves the engine, the Zarr export, the encoder and the
[check of stored bounds](rewritten-time-moves-bounds.md). It resolves the name from the variable's group, and prefers a
coordinate variable. That check now compares what each stored bounds variable inherits before and after the write, so it also
covers a time coordinate that is replaced by plain numbers.

**Cost.** A write reads the stored attributes of each coordinate variable. If it can affect stored bounds, it also reads those of
the arrays that have the shape of their time variable.

**Tests.** The first five in `bindings/tests/test_time_bounds.py`.
