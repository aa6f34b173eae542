#include "protocol/directive_pages.h"

#include "protocol/encoded_field.h"

namespace epochstore {

std::vector<std::string> encode_directive_pages(wire::Directive directive,
                                                std::span<const std::string> containers) {
  std::vector<std::string> pages;
  std::string fields;
  const auto end_page = [&](wire::Directive& page) {
    page.set_page_index(static_cast<uint32_t>(pages.size()));
    page.AppendToString(&fields);
    append_field(wire::Message::kDirectiveFieldNumber, fields, pages.emplace_back());
    fields.clear();
  };
  for (const std::string& container : containers) {
    if (fields.size() >= kControlPageBytes) {
      wire::Directive page;
      page.set_has_more_pages(true);
      end_page(page);
    }
    append_field(wire::Directive::kContainersFieldNumber, container, fields);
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
    containers_.Add(std::move(container));
  }
  ++next_page_index_;
  if (page.has_more_pages()) return Progress::kIncomplete;
  page.mutable_containers()->Swap(&containers_);
  *this = {};
  return Progress::kComplete;
}

}  // namespace epochstore
