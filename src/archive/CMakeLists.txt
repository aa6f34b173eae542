epochstore_add_module(archive DEPENDS epochstore_client)
# NumPy rounds the product before it adds the offset.
set_source_files_properties(unpacker.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
