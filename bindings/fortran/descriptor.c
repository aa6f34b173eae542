// Exposes the descriptor of a Fortran array, which Fortran code cannot inspect portably.

#include <ISO_Fortran_binding.h>
#include <stdbool.h>

#include "epochstore/epochstore.h"

enum { kMaxRank = 15, kUnsupportedType = -1 };

// Mirrors the type memory_layout of the module epochstore_interface.
typedef struct MemoryLayout {
  void* data;
  int64_t element_bytes;
  int32_t data_type;
  int32_t dimension_count;
  int64_t extents[kMaxRank];
  int64_t strides[kMaxRank];
} MemoryLayout;

static int32_t get_data_type(CFI_type_t type) {
  switch (type) {
    case CFI_type_char:
      return EPOCHSTORE_TEXT;
    case CFI_type_int8_t:
      return EPOCHSTORE_INT8;
    case CFI_type_int16_t:
      return EPOCHSTORE_INT16;
    case CFI_type_int32_t:
      return EPOCHSTORE_INT32;
    case CFI_type_int64_t:
      return EPOCHSTORE_INT64;
    case CFI_type_float:
      return EPOCHSTORE_FLOAT32;
    case CFI_type_double:
      return EPOCHSTORE_FLOAT64;
    case CFI_type_float_Complex:
      return EPOCHSTORE_COMPLEX64;
    case CFI_type_double_Complex:
      return EPOCHSTORE_COMPLEX128;
    case CFI_type_Bool:
      return EPOCHSTORE_BOOL;
    default:
      return kUnsupportedType;
  }
}

void epochstore_get_memory_layout(const CFI_cdesc_t* descriptor, MemoryLayout* layout) {
  layout->data = descriptor->base_addr;
  layout->element_bytes = (int64_t)descriptor->elem_len;
  layout->data_type = get_data_type(descriptor->type);
  layout->dimension_count = (uint8_t)descriptor->rank;
  for (int i = 0; i < layout->dimension_count; ++i) {
    // gfortran gives an empty section such as a(4:1) a negative extent. A last extent of -1 is
    // kept for callers to refuse, since it can also mean an assumed-size array.
    const int64_t extent = descriptor->dim[i].extent;
    layout->extents[i] =
        extent < -1 || (extent < 0 && i + 1 < layout->dimension_count) ? 0 : extent;
    layout->strides[i] = descriptor->dim[i].sm;
  }
}

// The start of the array descriptor of gfortran 8 and later.
typedef struct GfortranDescriptor {
  void* data;
  size_t offset;
  size_t element_bytes;
  int version;
  signed char rank;
  signed char type;
  short attribute;
  size_t span;  // The unit of the strides, in bytes.
} GfortranDescriptor;

// Whether gfortran describes a component of an array of structures. CFI_cdesc_t cannot tell that
// from a strided section.
// NOLINTNEXTLINE(readability-identifier-naming): the linker name of an external Fortran procedure.
bool epochstore_is_component_array_(const GfortranDescriptor* descriptor) {
  return EPOCHSTORE_IS_GFORTRAN && descriptor->rank > 0 &&
         descriptor->span > descriptor->element_bytes;
}
