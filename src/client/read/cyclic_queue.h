#pragma once

#include <algorithm>
#include <boost/container/deque.hpp>
#include <cstdint>
#include <iterator>
#include <map>

namespace epochstore::client {

// Yields its values in rounds. A round visits the keys in ascending order, and each key's values
// first in, first out. A value whose key the current round has reached waits for the next one, so
// no key starves.
template <typename T>
class CyclicQueue {
 public:
  // An agent has many, mostly with a few values. A std::deque would allocate 576 bytes for each.
  using Values =
      boost::container::deque<T, void,
                              boost::container::deque_options_t<boost::container::block_size<8>>>;

  bool empty() const { return queues_.empty(); }
  T& front() { return queues_.begin()->second.front(); }

  void push_back(uint64_t key, T value) {
    if (empty()) cursor_ = {};
    queues_[{cursor_.round + (key <= cursor_.key), key}].push_back(std::move(value));
  }
  // Inserts `value` before all others, without moving the cursor.
  void push_front(T value) {
    if (empty()) cursor_ = {};
    queues_[Position()].push_front(std::move(value));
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
      std::ranges::move(later.mapped(), std::back_inserter(node.mapped()));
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
