#include "protocol/directive_pages.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "protocol/encoded_field.h"

namespace epochstore {
namespace {

// Far above any entry of a cluster with a usual number of groups per server.
constexpr size_t kMaxContainerBytes = 16 * kControlPageBytes;

std::vector<std::string> divide_container(const std::string& encoded) {
  wire::ContainerDirective container;
  EPOCHSTORE_CHECK(container.ParseFromString(encoded));
  const auto groups = std::exchange(*container.mutable_groups(), {});
  std::vector<std::string> parts = {container.SerializeAsString()};
  for (const wire::GroupHistory& group : groups) {
    if (parts.back().size() >= kControlPageBytes) parts.emplace_back();
    append_field(wire::ContainerDirective::kGroupsFieldNumber, group.SerializeAsString(),
                 parts.back());
  }
  return parts;
}

}  // namespace

std::vector<std::string> encode_directive_pages(wire::Directive directive,
                                                std::span<const std::string> containers,
                                                bool may_divide_containers) {
  std::vector<std::string> pages;
  std::string fields;
  const auto end_page = [&](wire::Directive& page) {
    page.set_page_index(static_cast<uint32_t>(pages.size()));
    page.AppendToString(&fields);
    append_field(wire::Message::kDirectiveFieldNumber, fields, pages.emplace_back());
    fields.clear();
  };
  const auto add_entry = [&](const std::string& container) {
    if (fields.size() >= kControlPageBytes) {
      wire::Directive page;
      page.set_has_more_pages(true);
      end_page(page);
    }
    append_field(wire::Directive::kContainersFieldNumber, container, fields);
  };
  for (const std::string& container : containers) {
    if (may_divide_containers && container.size() > kMaxContainerBytes) {
      std::ranges::for_each(divide_container(container), add_entry);
    } else {
      add_entry(container);
    }
  }
  end_page(directive);
  return pages;
}

DirectiveAssembler::Progress DirectiveAssembler::add_page(wire::Directive& page) {
  if (page.page_index() != next_page_index_) {
    *this = {};
    return Progress::kOutOfOrder;
  }
  if (page.page_index() == 0 && !page.has_more_pages()) return Progress::kComplete;
  for (wire::ContainerDirective& container : *page.mutable_containers()) {
    if (container.container() == 0 && !containers_.empty()) {
      containers_.rbegin()->MergeFrom(container);
    } else {
      containers_.Add(std::move(container));
    }
  }
  ++next_page_index_;
  if (page.has_more_pages()) return Progress::kIncomplete;
  page.mutable_containers()->Swap(&containers_);
  *this = {};
  return Progress::kComplete;
}

}  // namespace epochstore
