#include "protocol/data/object_id.h"

#include <sodium.h>
#include <array>
#include <string>

#include "common/coding.h"

namespace epochstore {

namespace {

// The first 128 bits of SHA-256(domain, NUL, name).
ObjectId compute_object_id(std::string_view domain, std::string_view name) {
  const std::string message = std::string(domain).append(1, '\0').append(name);
  std::array<char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(reinterpret_cast<uint8_t*>(hash.data()),
                     reinterpret_cast<const uint8_t*>(message.data()), message.size());
  ByteReader reader({hash.data(), hash.size()});
  return {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()};
}

}  // namespace

ObjectId get_object_id(std::string_view name) { return compute_object_id("epochstore data", name); }

ObjectId get_attribute_object_id(std::string_view name) {
  return compute_object_id("epochstore attributes", name);
}

}  // namespace epochstore
