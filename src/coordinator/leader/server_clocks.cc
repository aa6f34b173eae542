#include "coordinator/leader/server_clocks.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/request_traits.h"
#include "coordinator/state/validation.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

constexpr int64_t kMaxIgnoredOffsetMs = 2000;
constexpr uint64_t kMaxUnixMs = uint64_t{1} << 56;  // No sum of such times overflows.

}  // namespace

int64_t ServerClocks::get_monotonic_ms() const {
  return context_.runtime.get_time().time_since_epoch() / std::chrono::milliseconds(1);
}

void ServerClocks::record_report(ServerId server, const wire::ServerReport& report) {
  if (report.unix_ms() == 0 || report.unix_ms() > kMaxUnixMs) return;
  origins_ms_[server] = static_cast<int64_t>(report.unix_ms()) - get_monotonic_ms();
}

int64_t ServerClocks::estimate_offset_ms() const {
  if (origins_ms_.empty()) return 0;
  const auto values = std::views::values(origins_ms_);
  std::vector<int64_t> origins_ms(values.begin(), values.end());
  const auto median = origins_ms.begin() + std::ssize(origins_ms) / 2;
  std::ranges::nth_element(origins_ms, median);
  const int64_t offset_ms =
      *median + get_monotonic_ms() - static_cast<int64_t>(context_.runtime.get_unix_milliseconds());
  return std::abs(offset_ms) > kMaxIgnoredOffsetMs ? offset_ms : 0;
}

Status ServerClocks::check_deletion(const wire::Message& request) const {
  const Container* container = find_or_null(context_.state.get_containers(),
                                            get_request_traits(request)->container.value_or(0));
  const int64_t lead_ms = -estimate_offset_ms();
  if (!container || lead_ms <= 0) return {};
  const uint64_t unix_ms = context_.runtime.get_unix_milliseconds();
  for (const auto& [name, snapshot] : container->get_retention().get_named_snapshots()) {
    const uint64_t expiry_unix_ms = snapshot.lock_expiry_unix_ms();
    if ((request.has_delete_container() || name == request.delete_named_snapshot().name()) &&
        expiry_unix_ms != 0 && expiry_unix_ms <= unix_ms &&
        std::cmp_less(unix_ms - expiry_unix_ms, lead_ms)) {
      return make_error(
          ErrorCode::kPermissionDenied,
          "snapshot {} of container {} is locked by the servers' clocks, which are {} "
          "s behind the leader's",
          quote_text(name), quote_text(container->get_name()), lead_ms / 1000);
    }
  }
  return {};
}

void ServerClocks::extend_lock(wire::LockNamedSnapshotRequest& request) const {
  if (request.duration_ms() == 0 ||
      !validate_duration("duration_ms", request.duration_ms()).is_ok())
    return;
  request.set_duration_ms(request.duration_ms() + std::max<int64_t>(estimate_offset_ms(), 0));
}

}  // namespace epochstore::coordinator
