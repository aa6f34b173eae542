#include "client/session/dispatcher.h"

namespace epochstore::client {

void DirectDispatcher::post(Callback<> callback) {
  callbacks_.push_back(std::move(callback));
  if (timer_) return;
  timer_ = runtime_.start_timer({}, [this] {
    timer_.reset();
    for (Callback<>& posted : std::exchange(callbacks_, {})) posted();
  });
}

Task<Status> DirectDispatcher::run(Task<> task) {
  co_await task;
  // The caller must not resume inside the component that completed `task`, since it may call that
  // component again or destroy it.
  co_await runtime_.sleep_for({});
  co_return Status();
}

}  // namespace epochstore::client
