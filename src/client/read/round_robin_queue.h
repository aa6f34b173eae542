#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <list>

namespace epochstore::client {

// One first-in, first-out queue per process. The front is that of the process whose turn it is.
template <typename T>
class RoundRobinQueue {
 public:
  bool empty() const { return queues_.empty(); }
  T& front() { return queues_.front().values.front(); }

  void push_back(uint64_t process_id, T value) {
    auto queue = std::ranges::find(queues_, process_id, &ProcessQueue::process_id);
    if (queue == queues_.end()) queue = queues_.insert(queue, {process_id});
    queue->values.push_back(std::move(value));
  }
  // Inserts `value` before those of all processes.
  void push_front(uint64_t process_id, T value) {
    if (empty()) queues_.push_back({process_id});
    queues_.front().values.push_front(std::move(value));
  }
  void pop_front() {
    queues_.front().values.pop_front();
    if (queues_.front().values.empty()) queues_.pop_front();
  }
  // Moves the queue of `process_id` to the back if it is at the front.
  void end_turn(uint64_t process_id) {
    if (!empty() && queues_.front().process_id == process_id) {
      queues_.splice(queues_.end(), queues_, queues_.begin());
    }
  }

 private:
  struct ProcessQueue {
    uint64_t process_id = 0;
    std::deque<T> values;  // Not empty.
  };

  std::list<ProcessQueue> queues_;
};

}  // namespace epochstore::client
