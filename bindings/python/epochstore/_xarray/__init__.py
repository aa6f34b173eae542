"""The connector to xarray and Dask: the engine, and the writer behind write_dataset()."""
