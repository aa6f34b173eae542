#pragma once

#include <ranges>
#include <vector>

#include "common/identifiers.h"

namespace epochstore {

// The identifiers with the values 0 to `count` - 1, ascending.
template <typename Id>
auto list_ids(size_t count) {
  using Integer = decltype(Id::value);
  return std::views::iota(Integer{0}, static_cast<Integer>(count)) |
         std::views::transform([](Integer value) { return Id(value); });
}

// A view of a message's repeated integer field as identifiers. `values` must outlive it.
template <typename Id, typename Integers>
auto view_as_ids(const Integers& values) {
  return values | std::views::transform([](decltype(Id::value) value) { return Id(value); });
}

// A vector that only identifiers of one kind can index.
template <typename Id, typename T>
class IdVector : public std::vector<T> {
 public:
  using std::vector<T>::vector;

  decltype(auto) operator[](Id id) { return std::vector<T>::operator[](id.value); }
  decltype(auto) operator[](Id id) const { return std::vector<T>::operator[](id.value); }
  bool contains(Id id) const { return id.value < this->size(); }
  auto get_ids() const { return list_ids<Id>(this->size()); }
};

}  // namespace epochstore
