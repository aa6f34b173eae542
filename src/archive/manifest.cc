#include "archive/manifest.h"

#include <sodium.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/error.h"
#include "common/file.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kFormatVersion = 4;
constexpr int kMaxDepth = 32;
constexpr size_t kMaxManifestBytes = size_t{16} << 30;

std::string encode_hex(std::string_view bytes) {
  std::string text(2 * bytes.size() + 1, '\0');
  sodium_bin2hex(text.data(), text.size(), reinterpret_cast<const uint8_t*>(bytes.data()),
                 bytes.size());
  text.pop_back();
  return text;
}

// The decoders throw, as the JSON library does.
std::string decode_hex(const Json& value) {
  const auto& text = value.get_ref<const std::string&>();
  std::string bytes(text.size() / 2, '\0');
  if (sodium_hex2bin(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size(), text.data(),
                     text.size(), nullptr, nullptr, nullptr) != 0) {
    throw std::invalid_argument("a value is not hexadecimal");
  }
  return bytes;
}

Json encode_attributes(const Attributes& attributes) {
  Json encoded = Json::object();
  for (const auto& [name, attribute] : attributes) {
    encoded[name] = {{"is_scalar", attribute.is_scalar}, {"hex", encode_hex(attribute.bytes)}};
    if (attribute.data_type) encoded[name]["data_type"] = *attribute.data_type;
  }
  return encoded;
}

Attributes decode_attributes(const Json& encoded) {
  Attributes attributes;
  for (const auto& [name, value] : encoded.get_ref<const Json::object_t&>()) {
    Attribute& attribute = attributes[name];
    attribute = {.is_scalar = value.at("is_scalar"), .bytes = decode_hex(value.at("hex"))};
    if (value.contains("data_type")) attribute.data_type = value.at("data_type").get<DataType>();
  }
  return attributes;
}

Json encode_object(const client::PlannedObject& object) {
  Json encoded = {{"name", object.name}, {"attributes", encode_attributes(object.attributes)}};
  for (const auto& [start_key, key_count] : object.key_ranges) {
    encoded["key_ranges"].push_back(
        {{"start_key_hex", encode_hex(start_key)}, {"key_count", key_count}});
  }
  if (const auto& spec = object.array) {
    encoded["array"] = {{"data_type", spec->data_type},
                        {"element_bytes", spec->element_bytes},
                        {"shape", spec->shape},
                        {"chunk_shape", spec->chunk_shape},
                        {"block_shape", object.block_shape},
                        {"fill_value_hex", encode_hex(spec->fill_value)},
                        {"dimension_names", spec->dimension_names},
                        {"compression", spec->compression.value_or(true)}};
  }
  return encoded;
}

client::PlannedObject decode_object(const Json& encoded) {
  client::PlannedObject object{{encoded.at("name")}, decode_attributes(encoded.at("attributes"))};
  if (!encoded.contains("array")) {
    for (const Json& range : encoded.at("key_ranges")) {
      object.key_ranges.push_back({decode_hex(range.at("start_key_hex")), range.at("key_count")});
    }
    return object;
  }
  const Json& array = encoded.at("array");
  ArraySpec& spec = object.array.emplace();
  array.at("data_type").get_to(spec.data_type);
  array.at("element_bytes").get_to(spec.element_bytes);
  array.at("shape").get_to(spec.shape);
  array.at("chunk_shape").get_to(spec.chunk_shape);
  array.at("block_shape").get_to(object.block_shape);
  array.at("dimension_names").get_to(spec.dimension_names);
  spec.fill_value = decode_hex(array.at("fill_value_hex"));
  if (!array.at("compression").get<bool>()) spec.compression = false;
  return object;
}

// Json::dump() and copies recurse without a limit.
void check_depth(const Json& value, int depth) {
  if (!value.is_structured()) return;
  if (depth > kMaxDepth) {
    throw std::invalid_argument(fmt::format("values are nested more than {} deep", kMaxDepth));
  }
  for (const Json& item : value) check_depth(item, depth + 1);
}

Result<Manifest> decode_manifest(const std::string& text) try {
  const Json encoded = Json::parse(text);
  check_depth(encoded, 1);
  if (const uint64_t version = encoded.at("format_version");
      version == 0 || version > kFormatVersion) {
    return make_error(ErrorCode::kVersionMismatch,
                      "format_version is {}, but this release reads 1 to {}", version,
                      kFormatVersion);
  }
  const Json& snapshot = encoded.at("snapshot");
  const uint64_t checksum = compute_hash64(snapshot.dump());
  if (encoded.at("checksum") != fmt::format("{:016x}", checksum)) {
    return Status(ErrorCode::kCorruption, "the contents do not match their checksum");
  }
  Manifest manifest{snapshot.at("container"),
                    snapshot.at("container_identity"),
                    snapshot.at("epoch"),
                    {.attributes = decode_attributes(snapshot.at("attributes"))},
                    checksum};
  if (const auto commit = snapshot.find("commit"); commit != snapshot.end()) {
    manifest.commit = CommitIdentity{commit->at("unix_ms"), commit->at("rebuild_id")};
  }
  // The checksum covers these flags, but not `format_version`.
  if (snapshot.contains("has_unpacked_arrays")) manifest.format_version = 2;
  if (snapshot.contains("has_unpacked_complex_arrays")) manifest.format_version = 3;
  if (snapshot.contains("has_replaced_markers")) manifest.format_version = 4;
  manifest.outdated_objects = snapshot.value("write_epochs", manifest.outdated_objects);
  for (const std::string& name : snapshot.value("outdated_objects", std::vector<std::string>())) {
    manifest.outdated_objects.try_emplace(name, 0);
  }
  manifest.plan.source_epoch = manifest.epoch;
  for (const Json& encoded_object : snapshot.at("objects")) {
    client::PlannedObject object = decode_object(encoded_object);
    const auto outdated = manifest.outdated_objects.find(object.name);
    object.write_epoch =
        outdated == manifest.outdated_objects.end() ? manifest.epoch : outdated->second;
    RETURN_IF_ERROR(manifest.plan.add_object(std::move(object)));
  }
  return manifest;
} catch (const std::exception& error) {
  return Status(ErrorCode::kCorruption, error.what());
}

}  // namespace

std::string encode_manifest(Manifest& manifest) {
  Json snapshot = {{"container", manifest.container_name},
                   {"container_identity", manifest.container_identity},
                   {"epoch", manifest.epoch},
                   {"attributes", encode_attributes(manifest.plan.attributes)},
                   {"objects", Json::array()}};
  if (const auto& commit = manifest.commit) {
    snapshot["commit"] = {{"unix_ms", commit->unix_ms}, {"rebuild_id", commit->rebuild_id}};
  }
  for (const auto& [name, write_epoch] : manifest.outdated_objects) {
    snapshot["outdated_objects"].push_back(name);
    if (write_epoch != 0) snapshot["write_epochs"][name] = write_epoch;
  }
  if (manifest.format_version >= 2) snapshot["has_unpacked_arrays"] = true;
  if (manifest.format_version >= 3) snapshot["has_unpacked_complex_arrays"] = true;
  if (manifest.format_version >= 4) snapshot["has_replaced_markers"] = true;
  for (const auto& object : manifest.plan.objects) {
    snapshot["objects"].push_back(encode_object(object));
  }
  manifest.checksum = compute_hash64(snapshot.dump());
  Json encoded = {{"format_version", manifest.format_version},
                  {"checksum", fmt::format("{:016x}", manifest.checksum)}};
  encoded["snapshot"] = std::move(snapshot);
  return encoded.dump() + '\n';
}

Result<Manifest> read_manifest(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kManifestPath;
  const auto text = read_whole_file(path, kMaxManifestBytes);
  RETURN_IF_ERROR(text);
  Result<Manifest> manifest = decode_manifest(*text);
  if (manifest.is_ok()) return manifest;
  return make_error(manifest.status().code(), "{}: {}", path.native(), manifest.status().message());
}

}  // namespace epochstore::archive
