#include "cli/audit_line.h"

#include <arpa/inet.h>
#include <google/protobuf/text_format.h>

#include "cli/access_text.h"
#include "cli/output.h"
#include "cli/time_text.h"
#include "protocol/permissions.h"

namespace epochstore::cli {
namespace {

using google::protobuf::FieldDescriptor;

Json describe_message(const google::protobuf::Message& message);

// `index` is ignored unless the field is repeated.
Json describe_value(const google::protobuf::Message& message, const FieldDescriptor* field,
                    int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  const bool is_repeated = field->is_repeated();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return describe_message(is_repeated ? reflection.GetRepeatedMessage(message, field, index)
                                          : reflection.GetMessage(message, field));
    case FieldDescriptor::CPPTYPE_STRING:
      return is_repeated ? reflection.GetRepeatedString(message, field, index)
                         : reflection.GetString(message, field);
    default: {
      std::string text;
      google::protobuf::TextFormat::PrintFieldValueToString(message, field,
                                                            is_repeated ? index : -1, &text);
      const Json value = Json::parse(text, nullptr, /*allow_exceptions=*/false);
      return value.is_discarded() ? Json(text) : value;  // The text is an enumerator's name.
    }
  }
}

// Omits each fixed64, the type of the random ids with which a client proves that a pin, a session
// or a call is its own.
Json describe_message(const google::protobuf::Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  Json object = Json::object();
  for (const FieldDescriptor* field : fields) {
    if (field->type() == FieldDescriptor::TYPE_FIXED64) continue;
    Json& value = object[field->name()];
    if (!field->is_repeated()) {
      value = describe_value(message, field, 0);
      continue;
    }
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      value.push_back(describe_value(message, field, index));
    }
  }
  return object;
}

// Null unless `encoded` is a wire::Message with a body.
Json describe_body(const std::string& encoded) {
  wire::Message message;
  if (!message.ParseFromString(encoded)) return nullptr;
  return describe_message(message).value(get_request_name(message.body_case()), Json());
}

// Null if the address is unknown.
Json format_address(const std::string& bytes) {
  in6_addr address{};
  if (bytes.size() != sizeof address) return nullptr;
  std::ranges::copy(bytes, address.s6_addr);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IN6_IS_ADDR_V4MAPPED(&address)
             ? inet_ntop(AF_INET, &address.s6_addr[12], text.data(), text.size())
             : inet_ntop(AF_INET6, &address, text.data(), text.size());
}

Json describe_principal(const wire::AuditRecord& record) {
  Json principal{{"access", format_access(static_cast<Access>(record.access()))}};
  if (record.credential() != 0) principal["credential"] = record.credential();
  if (!record.credential_label().empty()) principal["label"] = record.credential_label();
  return principal;
}

}  // namespace

std::string format_audit_line(const wire::AuditRecord& record, const std::string& node_name) {
  Json line{{"time", format_unix_time(record.unix_ms())},
            {"node", record.has_server() ? fmt::format("server-{}", record.server()) : node_name},
            {"event", record.omitted_count() != 0 ? "omitted_denials"
                      : !record.denial().empty()  ? "denial"
                      : record.sequence() != 0    ? "change"
                                                  : "request"},
            {"principal", describe_principal(record)}};
  if (record.omitted_count() != 0) {
    line["count"] = record.omitted_count();
    return format_json(std::move(line)) + '\n';
  }
  line["host"] = format_address(record.peer_address());
  line["action"] = get_request_name(record.request_type());
  if (record.sequence() != 0) line["sequence"] = record.sequence();
  if (!record.container_name().empty()) line["container"] = record.container_name();
  if (!record.denial().empty()) line["reason"] = record.denial();
  if (Json body = describe_body(record.request()); !body.empty()) line["request"] = std::move(body);
  if (Json body = describe_body(record.response()); !body.empty()) line["result"] = std::move(body);
  return format_json(std::move(line)) + '\n';
}

}  // namespace epochstore::cli
