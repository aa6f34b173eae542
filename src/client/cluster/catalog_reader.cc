#include "client/cluster/catalog_reader.h"

#include <algorithm>

#include "client/cluster/cluster_context.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "protocol/data/placement.h"
#include "protocol/timeouts.h"

namespace epochstore::client {
namespace {

// A listing costs a request to about every second server, so a caller that opens only a few objects
// looks them up. All ranks of a large job would send those lookups to the same three servers.
constexpr size_t kMaxLookupCount = 3;
constexpr uint32_t kMaxLookupRankCount = 16;
// A further page costs about as much as this many lookups.
constexpr size_t kLookupCountPerPage = 64;
constexpr uint32_t kMaxListedObjectCount = 8192;
constexpr size_t kMaxRecentRequestCount = 8;

ReadTarget make_catalog_target(const CatalogVersion& version) {
  return {version.container, version.layout, version.epoch,
          /*is_lower_bound=*/version.open_epoch != 0, kCatalogObject};
}

}  // namespace

Task<CatalogListing> read_catalog_listing(ClusterContext& context, CatalogVersion version) {
  context.runtime.get_metrics().increment("client_catalog_listings_total");
  const ListOptions options{
      .start_key = version.start_name, .limit = kMaxListedObjectCount, .include_values = true};
  ReadTarget target = make_catalog_target(version);
  target.min_lost_name_epoch = 1;
  auto page = co_await list_key_page(context, target, target.layout.list_groups(), options);
  if (page.status().code() == ErrorCode::kDataLost) {
    target.min_lost_name_epoch = 0;
    page = co_await list_key_page(context, target, target.layout.list_groups(), options);
    if (page.is_ok()) page->next_start_key = "";
  }
  co_return page.is_ok() ? std::make_shared<Page<KeyValuePair>>(*std::move(page)) : nullptr;
}

Task<Result<ObjectState>> read_object_state(ClusterContext& context, Dispatcher& dispatcher,
                                            CatalogVersion version, std::string_view name) {
  const ReadTarget target = make_catalog_target(version);
  const auto value = co_await context.reads.get_value(dispatcher, target, std::string(name));
  if (value.is_ok()) co_return decode_object_state(name, *value);
  if (value.status().code() != ErrorCode::kDataLost) co_return value.status();
  co_return co_await resolve_lost_name(context, dispatcher, target, std::string(name),
                                       value.status());
}

struct CatalogLister::Request {
  CatalogVersion version;
  CatalogListing listing;
  bool is_late = false;
  bool is_done = false;
  Notifier on_change;
  std::unique_ptr<Timer> timer;
  TaskScope task;

  void set_flag(bool& flag) {
    flag = true;
    on_change.notify_all();
  }
};

Task<Result<CatalogListing>> CatalogLister::get_listing(CatalogVersion version) {
  const std::shared_ptr<Request> request = find_or_start_request(version);
  if (!request->is_late && !request->is_done) co_await request->on_change.wait();
  co_return request->listing;
}

Task<CatalogListing> CatalogLister::wait_for_listing(CatalogVersion version) {
  const std::shared_ptr<Request> request = find_or_start_request(version);
  while (!request->is_done) co_await request->on_change.wait();
  co_return request->listing;
}

std::shared_ptr<CatalogLister::Request> CatalogLister::find_or_start_request(
    CatalogVersion version) {
  const auto found = std::ranges::find(recent_requests_, version, &Request::version);
  if (found != recent_requests_.end()) return *found;
  if (recent_requests_.size() == kMaxRecentRequestCount) recent_requests_.pop_front();
  Request& request = *recent_requests_.emplace_back(std::make_shared<Request>(version));
  request.timer = context_.runtime.start_timer(Timeouts(context_.cluster.settings).catalog_listing,
                                               [&request] { request.set_flag(request.is_late); });
  request.task.spawn(run_request(request));
  return recent_requests_.back();
}

Task<> CatalogLister::run_request(Request& request) {
  request.listing = co_await context_.transport.list_catalog(request.version);
  // A waiter can destroy the request, and with it this task.
  request.timer =
      context_.runtime.start_timer({}, [&request] { request.set_flag(request.is_done); });
}

Task<Result<ObjectState>> CatalogReader::find_object(ClusterContext& context,
                                                     Dispatcher& dispatcher, CatalogCache& cache,
                                                     CatalogVersion version, std::string_view name,
                                                     uint32_t rank_count) {
  MutexLock lock(mutex_);
  if (std::exchange(version_, version) != version) {
    lookup_count_ = 0;
    pages_ = {};
  }
  if (auto state = pages_.find_object(name)) co_return *std::move(state);
  const size_t page_count = pages_.get_page_count();
  ++lookup_count_;
  const bool should_list = page_count == 0
                               ? lookup_count_ > kMaxLookupCount || rank_count > kMaxLookupRankCount
                               : lookup_count_ > kLookupCountPerPage;
  const std::optional<std::string> start_name =
      should_list ? pages_.find_next_start() : std::nullopt;
  lock.unlock();

  if (start_name) {
    CatalogVersion page_version = version;
    page_version.start_name = *start_name;
    const auto page = co_await dispatcher.call(context.catalogs.get_listing(page_version));
    CO_RETURN_IF_ERROR(page);
    const MutexLock page_lock(mutex_);
    // Another thread may have added this page, or have moved to another version.
    if (*page && version_ == version && pages_.get_page_count() == page_count) {
      lookup_count_ = 0;
      pages_.append_page(*page);
      cache.add_listing(version.epoch, pages_);
    }
    if (name >= *start_name) {
      if (auto state = find_listed_object(*page, name)) co_return *std::move(state);
    }
  }

  Result<ObjectState> state = co_await read_object_state(context, dispatcher, version, name);
  if (state.is_ok()) cache.add_object(name, version.epoch, *state);
  co_return state;
}

}  // namespace epochstore::client
