if(EPOCHSTORE_PYTHON)
  # FindPython keeps the results for a previous interpreter unless this is a cache entry.
  set(Python_EXECUTABLE ${EPOCHSTORE_PYTHON} CACHE FILEPATH "" FORCE)
endif()
if(EPOCHSTORE_PYTHON_STABLE_ABI)
  find_package(Python 3.12 REQUIRED COMPONENTS Interpreter Development.Module)
  # nanobind needs this target, which FindPython defines only from CMake 3.26.
  add_library(Python::SABIModule INTERFACE IMPORTED)
  set(Python_SOSABI abi3)
  set(abi_option STABLE_ABI)
else()
  find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
endif()
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_directory OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
set(nanobind_DIR ${nanobind_directory} CACHE PATH "" FORCE)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(python_core NB_SUPPRESS_WARNINGS NOMINSIZE ${abi_option}
                    native/basic_index.cc native/blocking_call.cc native/commit_future.cc
                    native/communicator.cc native/dataset_rules.cc native/files.cc
                    native/key_value_setter.cc native/module.cc
                    ../c/allocation.cc ../../src/archive/dataset_rules.cc
                    ../../src/archive/elements.cc ../../src/archive/netcdf_attributes.cc
                    ../../src/common/access_rights.cc ../../src/common/memory_reserve.cc)
target_include_directories(python_core PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_property(SOURCE native/module.cc PROPERTY
             COMPILE_DEFINITIONS EPOCHSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(python_core PRIVATE epochstore_shared epochstore_static_tls)
# Loading the system's libstdc++ would break packages imported later that need a newer one.
epochstore_link_static_runtime(python_core)
target_link_options(python_core PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/native/exports.map)
set_target_properties(python_core PROPERTIES OUTPUT_NAME _core INSTALL_RPATH $ORIGIN)

# The compiled part of a wheel.
set(destination DESTINATION epochstore COMPONENT python EXCLUDE_FROM_ALL)
install(TARGETS python_core LIBRARY ${destination})
install(TARGETS epochstore_shared LIBRARY ${destination} NAMELINK_SKIP)
install(TARGETS epochstore-agent RUNTIME ${destination})
if(SKBUILD)
  return()
endif()

# For scripts/python.sh: an importable package in the build tree, with links to the sources and
# the metadata through which xarray finds the back end.
set(site_directory ${PROJECT_BINARY_DIR}/python)
set_target_properties(python_core PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${site_directory}/epochstore)
file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS
     epochstore/*.py epochstore/*.pyi epochstore/py.typed)
foreach(source IN LISTS sources)
  cmake_path(GET source PARENT_PATH directory)
  file(MAKE_DIRECTORY ${site_directory}/${directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${site_directory}/${source} SYMBOLIC)
endforeach()
file(WRITE ${site_directory}/epochstore.dist-info/METADATA
  "Metadata-Version: 2.1\nName: epochstore\nVersion: ${PROJECT_VERSION}\n")
file(STRINGS ${PROJECT_SOURCE_DIR}/pyproject.toml entry_point REGEX "^epochstore = ")
string(REPLACE "\"" "" entry_point ${entry_point})
file(WRITE ${site_directory}/epochstore.dist-info/entry_points.txt
  "[xarray.backends]\n${entry_point}\n")
