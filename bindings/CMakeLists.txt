add_subdirectory(c)
if(EPOCHSTORE_HAS_FORTRAN)
  add_subdirectory(fortran)
endif()
# An interpreter that was deleted after scripts/python.sh selected it must not break the build.
if(SKBUILD OR EXISTS "${EPOCHSTORE_PYTHON}")
  add_subdirectory(python)
endif()
