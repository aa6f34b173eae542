#include "protocol/cluster_version.h"

#include <set>

#include "common/error.h"
#include "common/version.h"

namespace epochstore {
namespace {

using google::protobuf::FieldDescriptor;

bool is_previous_field(const std::string& type_name, int number) {
  static const std::set<std::string_view> fields = [] {
    const std::vector<std::string_view> list = list_previous_fields();
    return std::set(list.begin(), list.end());
  }();
  return fields.contains(fmt::format("{}#{}", type_name, number));
}

// `index` is ignored unless the field is repeated.
std::string find_new_field_in_value(const google::protobuf::Message& message,
                                    const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (field->message_type()) {
    return find_new_field(field->is_repeated()
                              ? reflection.GetRepeatedMessage(message, field, index)
                              : reflection.GetMessage(message, field));
  }
  const auto* value = field->is_repeated() ? reflection.GetRepeatedEnum(message, field, index)
                                           : reflection.GetEnum(message, field);
  return is_previous_field(value->type()->full_name(), value->number()) ? "" : value->full_name();
}

}  // namespace

Status check_cluster_version(uint32_t cluster_version) {
  const uint32_t own_version = get_formats().protocol_version;
  if (cluster_version == own_version || cluster_version + 1 == own_version) return {};
  return make_error(
      ErrorCode::kVersionMismatch,
      "the cluster uses protocol version {}, and release {} has protocol version {}: {}",
      cluster_version, get_build_version(), own_version,
      cluster_version > own_version
          ? "the upgrade is finalized, so start this node with the newer release"
          : "upgrade to the previous release first, and run `epochstore cluster finalize-upgrade`");
}

std::string find_new_field(const google::protobuf::Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!is_previous_field(message.GetDescriptor()->full_name(), field->number())) {
      return field->full_name();
    }
    if (!field->message_type() && !field->enum_type()) continue;
    const int count = field->is_repeated() ? message.GetReflection()->FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) {
      if (std::string name = find_new_field_in_value(message, field, index); !name.empty()) {
        return name;
      }
    }
  }
  return {};
}

}  // namespace epochstore
