epochstore_add_module(mount DEPENDS epochstore_archive external::fuse3 external::hdf5
                      external::utf8proc ${CMAKE_DL_LIBS})
