#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>

namespace epochstore::client {

// Yields its values in rounds. A round visits the keys in ascending order, and each key's values
// first in, first out. A value whose key the current round has reached waits for the next one, so
// no key starves.
template <typename T>
class CyclicQueue {
 public:
  // An agent has up to one per item, so a single value needs no allocation.
  class Values {
   public:
    bool empty() const { return first_index_ == values_.size(); }
    T& front() { return values_[first_index_]; }
    T& back() { return values_.back(); }
    void push_back(T value) { values_.push_back(std::move(value)); }
    void pop_front() { values_[first_index_++] = T(); }
    void pop_back() { values_.pop_back(); }

   private:
    absl::InlinedVector<T, 1> values_;
    size_t first_index_ = 0;
  };

  bool empty() const { return queues_.empty(); }
  T& front() { return queues_.begin()->second.front(); }

  void push_back(uint64_t key, T value) {
    if (empty()) cursor_ = {};
    queues_[{cursor_.round + (key <= cursor_.key), key}].push_back(std::move(value));
  }
  // Inserts `value` before the values of all keys.
  void push_urgent(T value) {
    if (empty()) cursor_ = {};
    queues_[Position()].push_back(std::move(value));
  }
  void pop_front() {
    const auto first = queues_.begin();
    cursor_ = std::max(cursor_, first->first);
    first->second.pop_front();
    if (first->second.empty()) queues_.erase(first);
  }
  // If `key` is at the front, its remaining values wait for the next round.
  void end_turn(uint64_t key) {
    if (empty() || queues_.begin()->first != Position{cursor_.round, key}) return;
    auto node = queues_.extract(queues_.begin());
    ++node.key().round;
    if (const auto later = queues_.extract(node.key())) {
      // Rebuilding also frees the removed values' memory.
      Values merged;
      for (Values* const values : {&node.mapped(), &later.mapped()}) {
        for (; !values->empty(); values->pop_front()) merged.push_back(std::move(values->front()));
      }
      node.mapped() = std::move(merged);
    }
    queues_.insert(std::move(node));
  }

  // Calls `visit(values)` for each key from the back, until it returns false. It may remove values.
  template <typename Visitor>
  void visit_backwards(Visitor visit) {
    bool should_continue = true;
    for (auto queue = queues_.end(); should_continue && queue != queues_.begin();) {
      should_continue = visit((--queue)->second);
      if (queue->second.empty()) queue = queues_.erase(queue);
    }
  }

 private:
  struct Position {
    uint64_t round = 0;
    uint64_t key = 0;

    auto operator<=>(const Position&) const = default;
  };

  std::map<Position, Values> queues_;  // No entry is empty.
  Position cursor_;                    // The highest at which a value was removed.
};

}  // namespace epochstore::client
