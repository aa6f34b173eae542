"""The connector to NetCDF files, behind import_netcdf() and export_netcdf()."""
