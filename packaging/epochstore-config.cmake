include(${CMAKE_CURRENT_LIST_DIR}/epochstore-client.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/epochstore-fortran.cmake OPTIONAL)
