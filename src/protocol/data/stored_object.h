#pragma once

#include <optional>
#include <string>

#include "common/coding.h"
#include "common/identifiers.h"
#include "protocol/data/object_id.h"

namespace epochstore {

// An object id that has records in a group; see wire::ListRequest::lists_stored_objects.
struct StoredObject {
  GroupId group;
  ObjectId id;
};

// The big-endian id, which starts the keys of such a listing and names an object in a LossReport.
inline std::string encode_object_id(const ObjectId& object) {
  std::string encoded;
  append_fixed(encoded, __builtin_bswap64(object.high));
  append_fixed(encoded, __builtin_bswap64(object.low));
  return encoded;
}

inline std::string encode_stored_object(const StoredObject& object) {
  std::string encoded;
  append_fixed(encoded, object.group.value);
  append_fixed(encoded, object.id.high);
  append_fixed(encoded, object.id.low);
  return encoded;
}

inline std::optional<StoredObject> decode_stored_object(std::string_view encoded) {
  ByteReader reader(encoded);
  const StoredObject object{GroupId(reader.read_fixed<uint32_t>()),
                            {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()}};
  return reader.has_failed() || !reader.is_at_end() ? std::nullopt : std::optional(object);
}

}  // namespace epochstore
