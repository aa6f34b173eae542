#include "commit_future.h"

#include <condition_variable>
#include <memory>
#include <unordered_map>
#include <vector>

#include "blocking_call.h"
#include "common/mutex.h"

namespace epochstore::python {
namespace {

namespace nb = nanobind;

// Returns Python objects once their futures are ready. Its methods require the GIL.
class CommitQueue {
 public:
  void add_item(const CommitFuture& future, nb::object item) {
    const uint64_t id = next_id_++;
    items_.emplace(id, std::move(item));
    future.call_when_ready([ready = ready_, id](const Result<CommitResult>&) {
      const MutexLock lock(ready->mutex);
      ready->ids.push_back(id);
      ready->on_change.notify_one();
    });
  }

  // Blocks until there is at least one, or for kMaxWait.
  nb::list take_ready_items() {
    constexpr auto kMaxWait = std::chrono::milliseconds(500);
    const std::vector<uint64_t> ids = call_blocking([&] {
      MutexLock lock(ready_->mutex);
      const auto has_id = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(ready_->mutex) {
        return !ready_->ids.empty();
      };
      ready_->on_change.wait_for(lock.get_native_lock(), kMaxWait, has_id);
      return Result(std::exchange(ready_->ids, {}));
    });
    nb::list items;
    for (const uint64_t id : ids) items.append(items_.extract(id).mapped());
    return items;
  }

  bool is_empty() const { return items_.empty(); }

 private:
  // Shared with the library's threads, which never take the GIL.
  struct ReadyIds {
    Mutex mutex;
    std::condition_variable on_change;
    std::vector<uint64_t> ids ABSL_GUARDED_BY(mutex);
  };

  std::shared_ptr<ReadyIds> ready_ = std::make_shared<ReadyIds>();
  std::unordered_map<uint64_t, nb::object> items_;
  uint64_t next_id_ = 0;
};

// Requires a ready future. Future::get() would mark the outcome as observed, which ends the
// dependency of later epochs on it. The GIL stays held: while another thread computes, taking it
// again costs a switch interval.
CommitResult peek_result(const CommitFuture& future) {
  const CommitFuture copy;
  future.call_when_ready([copy](const Result<CommitResult>& outcome) { copy.set_value(outcome); });
  raise_if_failed(copy.get().status());
  return *copy.get();
}

}  // namespace

void bind_commit_future(nb::module_& module) {
  nb::class_<CommitResult>(module, "CommitResult")
      .def_ro("epoch", &CommitResult::epoch)
      .def_ro("min_copy_count", &CommitResult::min_copy_count);
  nb::class_<CommitFuture>(module, "CommitFuture")
      .def("peek_result", &peek_result)
      .def("mark_observed", [](const CommitFuture& self) {
        if (self.wait_for(std::chrono::nanoseconds::zero())) static_cast<void>(self.get());
      });
  nb::class_<CommitQueue>(module, "CommitQueue")
      .def(nb::init<>())
      .def("add_item", &CommitQueue::add_item)
      .def("take_ready_items", &CommitQueue::take_ready_items)
      .def("is_empty", &CommitQueue::is_empty);
}

}  // namespace epochstore::python
