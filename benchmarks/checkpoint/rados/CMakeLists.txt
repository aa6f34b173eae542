epochstore_add_module(bench_rados DEPENDS epochstore_bench ${RADOS_LIBRARY} ${BLOSC_LIBRARY})
target_include_directories(epochstore_bench_rados SYSTEM PUBLIC ${RADOS_INCLUDE_DIRECTORY})
# librados needs the shared C++ runtime, so this executable uses it too.
add_executable(epochstore-bench-rados main.cc)
target_link_libraries(epochstore-bench-rados PRIVATE epochstore_bench_rados)
