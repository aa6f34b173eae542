#include "cli/attribute_output.h"

#include "archive/zarr_metadata.h"
#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

constexpr size_t kMaxSummaryValueBytes = 40;
constexpr size_t kMaxSummaryAttributeCount = 8;

std::string truncate_text(std::string text) {
  if (text.size() <= kMaxSummaryValueBytes) return text;
  size_t size = kMaxSummaryValueBytes;
  // A UTF-8 continuation byte stays with its character.
  while (size > 0 && (static_cast<uint8_t>(text[size]) & 0xc0) == 0x80) --size;
  return text.substr(0, size) + "...";
}

// The output functions escape bytes that are not UTF-8.
Json convert_value(const Attribute& attribute) {
  if (attribute.data_type == DataType::kBytes && attribute.is_scalar) return attribute.bytes;
  return archive::convert_attribute_to_json(attribute);
}

}  // namespace

Result<Attributes> read_user_attributes(const Snapshot& snapshot, std::string_view object_name) {
  Result<Attributes> attributes = snapshot.get_attributes(object_name);
  RETURN_IF_ERROR(attributes);
  std::erase_if(*attributes,
                [](const auto& entry) { return archive::is_reserved_attribute(entry.first); });
  return attributes;
}

Json describe_attribute(const std::string& name, const Attribute& attribute) {
  return {{"name", name},
          {"dtype", attribute.data_type ? get_data_type_name(*attribute.data_type) : "text"},
          {"value", convert_value(attribute)}};
}

Json summarize_attributes(const Attributes& attributes) {
  Json summary = Json::array();
  for (const auto& [name, attribute] : attributes) {
    if (summary.size() == kMaxSummaryAttributeCount) {
      summary.push_back("...");
      break;
    }
    const Json value = convert_value(attribute);
    summary.push_back(
        name + "=" +
        truncate_text(value.is_string() ? value.get<std::string>() : format_json(value)));
  }
  return summary;
}

}  // namespace epochstore::cli
