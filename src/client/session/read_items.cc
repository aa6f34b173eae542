#include "client/session/read_items.h"

#include "common/lookup.h"

namespace epochstore::client {
namespace {

// Attributes are read together. No attribute has an empty name.
uint64_t get_attributes_part() { return WriteSet::hash_attribute(""); }

}  // namespace

void ReadItems::add_elements(std::string_view object_name) {
  const std::scoped_lock lock(mutex_);
  items_.add_part(WriteSet::hash_object(object_name), WriteSet::kElementsPart);
}

void ReadItems::add_keys(std::string_view object_name, std::span<const std::string> keys) {
  const uint64_t object = WriteSet::hash_object(object_name);
  const std::scoped_lock lock(mutex_);
  for (const std::string& key : keys) {
    if (items_.has_all_objects() || items_.is_widened(object)) return;
    items_.add_part(object, WriteSet::hash_key(key));
  }
}

void ReadItems::add_attributes(std::string_view object_name) {
  const std::scoped_lock lock(mutex_);
  items_.add_part(WriteSet::hash_object(object_name), get_attributes_part());
}

void ReadItems::add_object(std::string_view object_name) {
  const std::scoped_lock lock(mutex_);
  items_.add_object(WriteSet::hash_object(object_name));
}

bool ReadItems::contains_item(const WriteSet::Item& item) const {
  const auto& [object, part] = item;
  const std::scoped_lock lock(mutex_);
  const WriteSet::Parts* parts = find_or_null(items_.get_objects(), object);
  if (!parts) return items_.has_all_objects();
  return !part || parts->empty() ||
         parts->contains(WriteSet::is_attribute(*part) ? get_attributes_part() : *part);
}

}  // namespace epochstore::client
