#include "protocol/directive_pages.h"

namespace epochstore {

std::vector<std::string> encode_directive_pages(wire::Message message) {
  std::vector<std::string> pages;
  wire::Directive& directive = *message.mutable_directive();
  if (directive.containers_size() > 1) {
    wire::Message page_message;
    wire::Directive& page = *page_message.mutable_directive();
    page.set_has_more_pages(true);
    size_t byte_count = 0;
    for (wire::ContainerDirective& container : *directive.mutable_containers()) {
      byte_count += container.ByteSizeLong();
      *page.add_containers() = std::move(container);
      if (byte_count < kControlPageBytes) continue;
      pages.push_back(page_message.SerializeAsString());
      page.set_page_index(page.page_index() + 1);
      page.clear_containers();
      byte_count = 0;
    }
    directive.mutable_containers()->Swap(page.mutable_containers());
    directive.set_page_index(page.page_index());
  }
  pages.push_back(message.SerializeAsString());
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
