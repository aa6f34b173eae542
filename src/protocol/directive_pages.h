// A directive grows with the containers, so it travels in pages that fit a frame.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/schema/message.pb.h"

namespace epochstore {

// A page of a directive, or a server's report, ends with the entry that reaches this size.
inline constexpr size_t kControlPageBytes = size_t{1} << 20;

// In a server's window of reports. A smaller wire::ContainerReport costs the leader as much time.
inline constexpr size_t kMinContainerReportBytes = 256;

// `containers` are the directive's, each an encoded wire::ContainerDirective. Returns at least one
// encoded wire::Message. With `may_divide_containers`, which needs protocol version 9, the `groups`
// of a large one follow in further entries without a container id.
std::vector<std::string> encode_directive_pages(wire::Directive directive,
                                                std::span<const std::string> containers,
                                                bool may_divide_containers);

// Joins the pages that arrive on one connection.
class DirectiveAssembler {
 public:
  enum class Progress : uint8_t { kIncomplete, kComplete, kOutOfOrder };

  // With kComplete, `page` has become the whole directive.
  Progress add_page(wire::Directive& page);

 private:
  google::protobuf::RepeatedPtrField<wire::ContainerDirective> containers_;
  uint32_t next_page_index_ = 0;
};

}  // namespace epochstore
