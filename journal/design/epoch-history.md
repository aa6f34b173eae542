# Epochs as a dimension in xarray

A series over 96 epochs needed 96 datasets and `open_mfdataset`, and had no epoch coordinate. With 41 arrays per epoch on a loaded VM, that took 4.7 and 5.2 s.

| Option | Result |
|---|---|
| Open every epoch's metadata | the cost above |
| Stack the stored values, and decode once | wrong values: `write_dataset` chooses a time's units and a variable's packing per epoch |
| Read the last epoch's metadata, and decode each epoch at its read (chosen) | opens in 0.05 to 0.09 s, and 0.4 to 0.7 s in a process's first call, which imports Dask and SciPy; a point's series then takes 0.13 to 0.26 s |

An epoch whose variable differs in shape, dtype, units or coordinates fails only the reads that select it.
