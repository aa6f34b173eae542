#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <list>

namespace epochstore::client {

// One first-in, first-out queue per process. The front is that of the process whose turn it is.
template <typename T>
class RoundRobinQueue {
 public:
  RoundRobinQueue() = default;
  // A copy's positions would point into the original.
  RoundRobinQueue(RoundRobinQueue&&) = default;
  RoundRobinQueue& operator=(RoundRobinQueue&&) = default;

  bool empty() const { return queues_.empty(); }
  T& front() { return queues_.front().values.front(); }

  void push_back(uint64_t process_id, T value) {
    get_values(process_id).push_back(std::move(value));
  }
  // Inserts `value` before those of all processes.
  void push_front(uint64_t process_id, T value) {
    (empty() ? get_values(process_id) : queues_.front().values).push_front(std::move(value));
  }
  void pop_front() {
    queues_.front().values.pop_front();
    if (!queues_.front().values.empty()) return;
    positions_.erase(queues_.front().process_id);
    queues_.pop_front();
  }
  // Moves the queue of `process_id` to the back if it is at the front.
  void end_turn(uint64_t process_id) {
    if (!empty() && queues_.front().process_id == process_id) {
      queues_.splice(queues_.end(), queues_, queues_.begin());
    }
  }

 private:
  // An agent has one per process and server, mostly with a few values. A std::deque would allocate
  // 576 bytes for each.
  using Values =
      boost::container::deque<T, void,
                              boost::container::deque_options_t<boost::container::block_size<8>>>;
  struct ProcessQueue {
    uint64_t process_id = 0;
    Values values;  // Not empty.
  };

  Values& get_values(uint64_t process_id) {
    const auto found = positions_.find(process_id);
    if (found != positions_.end()) return found->second->values;
    const auto queue = queues_.insert(queues_.end(), ProcessQueue{process_id});
    positions_.emplace(process_id, queue);
    return queue->values;
  }

  std::list<ProcessQueue> queues_;
  boost::unordered_flat_map<uint64_t, typename std::list<ProcessQueue>::iterator> positions_;
};

}  // namespace epochstore::client
